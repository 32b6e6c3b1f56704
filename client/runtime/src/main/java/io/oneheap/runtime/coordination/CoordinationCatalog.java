package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The locks, latches, semaphores and queues that can be shared. */
public final class CoordinationCatalog implements Catalog {
  // Stored heaps know these by their first names.
  private static final String GAUGE = "io.oneheap.Guard";
  private static final String LOCK = "io.oneheap.Lock";

  private static final Map<String, Kind> KINDS = new HashMap<>();

  /** The classes to create in place of the JDK's, by the internal names of those. */
  private static final Map<String, Supplier<Class<?>>> SUBSTITUTES = new HashMap<>();

  static {
    add(GAUGE, parts -> new Gauge((long) parts[0]));
    add(LOCK, parts -> new LockCore((boolean) parts[0], (boolean) parts[1]));
    add(
        Condition.class.getName(),
        parts -> new LockCondition((LockCore) parts[0], (long) parts[1]));
    add(
        ReentrantReadWriteLock.ReadLock.class.getName(),
        parts -> ((ShareableReadWriteLock) parts[0]).readLock());
    add(
        ReentrantReadWriteLock.WriteLock.class.getName(),
        parts -> ((ShareableReadWriteLock) parts[0]).writeLock());
    add(
        ReentrantLock.class,
        () -> ShareableReentrantLock.class,
        parts -> new ShareableReentrantLock((LockCore) parts[0]));
    add(
        ReentrantReadWriteLock.class,
        () -> ShareableReadWriteLock.class,
        parts -> new ShareableReadWriteLock((LockCore) parts[0]));
    add(
        CountDownLatch.class,
        () -> ShareableCountDownLatch.class,
        parts -> new ShareableCountDownLatch(0, (Gauge) parts[0]));
    add(
        Semaphore.class,
        () -> ShareableSemaphore.class,
        parts -> new ShareableSemaphore((Gauge) parts[0], (boolean) parts[1]));
    QueueSubstitute.ALL.forEach(queue -> add(queue.plainType, queue::type, queue::assemble));
  }

  private static void add(String name, Function<Object[], Object> assemble) {
    KINDS.put(name, new AssemblyKind(name, assemble));
  }

  private static void add(
      Class<?> plain, Supplier<Class<?>> substitute, Function<Object[], Object> assemble) {
    add(plain.getName(), assemble);
    SUBSTITUTES.put(internalName(plain), substitute);
  }

  /** Returns the internal name of the class to create in place of the one named, if any. */
  public static @Nullable String substituteFor(String internalName) {
    Supplier<Class<?>> substitute = SUBSTITUTES.get(internalName);
    return substitute == null ? null : internalName(substitute.get());
  }

  /** Tells whether a kind is a blocking or concurrent queue's. */
  public static boolean isQueue(Kind kind) {
    return QueueSubstitute.ALL.stream()
        .anyMatch(each -> each.plainType.getName().equals(kind.name()));
  }

  private static String internalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  @Override
  public @Nullable Kind kindOf(Class<?> type) {
    if (type == Gauge.class || type == LockCore.class) {
      return kindNamed(type == Gauge.class ? GAUGE : LOCK);
    } else if (type == LockCondition.class) {
      return kindNamed(Condition.class.getName());
    }
    return Assembly.class.isAssignableFrom(type) ? kindNamed(type.getSuperclass().getName()) : null;
  }

  @Override
  public @Nullable Kind kindNamed(String name) {
    return KINDS.get(name);
  }

  @Override
  public @Nullable String remedyFor(Class<?> type) {
    if (type == NamedLock.class) {
      return "Store the lock's name, and pass that to Heap.lock on each node.";
    } else if (type == LeasedSemaphore.class) {
      return "Store the permits' name, and pass that to Heap.permits on each node.";
    } else if (KINDS.containsKey(type.getName())) {
      return "It was created outside the woven packages, where its use cannot be tracked. Create"
          + " it in your own code, or add its creator to the agent's packages.";
    }
    return type.getName().startsWith("java.") && BlockingQueue.class.isAssignableFrom(type)
        ? "Use a LinkedBlockingQueue, an ArrayBlockingQueue or a LinkedBlockingDeque."
        : null;
  }

  private record AssemblyKind(String name, Function<Object[], Object> assemble) implements Kind {
    @Override
    public @Nullable Object[] contents(Object instance) {
      return ((Assembly) instance).oneheapParts();
    }

    @Override
    public String step(int index) {
      return "";
    }

    @Override
    public void shared(Object instance, Handle handle, @Nullable Object[] values) {
      if (instance instanceof Gauge gauge) {
        gauge.shared((long) requireNonNull(values[0]));
      }
    }

    @Override
    public Object newShell(Slots version) {
      return assemble.apply(
          IntStream.range(0, version.length())
              .mapToObj(slot -> Shared.get(version, slot))
              .toArray());
    }
  }
}
