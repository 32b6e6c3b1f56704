package io.oneheap.runtime.boot;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Blocks;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.host.LooseHolders;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.ThreadIds;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.buckets.BucketTable;
import io.oneheap.runtime.fields.FieldAccess;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.spi.Woven;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap's named roots. A supplier runs under its root's lock, so that only one node makes it.
 * But the supplier may start or await a static initializer that names the same root. It then gives
 * the lock up, and the initializer's call makes the root.
 */
final class Roots {
  private static final long WATCH_MILLIS = 1000;

  private final Node node;
  private final BucketTable table;

  private record Naming(Thread thread, String root) {}

  /** The root that each thread is naming, by the thread's id. */
  private final Map<Long, Naming> naming = new ConcurrentHashMap<>();

  private final Set<Making> makings = ConcurrentHashMap.newKeySet();

  /** A supplier that is running. */
  private final class Making {
    final Thread thread = Thread.currentThread();
    final String name;
    final Strand strand;
    final AtomicBoolean hasLock = new AtomicBoolean(true);

    Making(String name, Strand strand) {
      this.name = name;
      this.strand = strand;
    }

    /** Any thread may call this. The strand has written nothing, and is not used again. */
    void giveUpLock() {
      if (hasLock.getAndSet(false)) {
        Carriers.takeOver(strand);
        node.releaseSpent(strand, table.bucket(name));
      }
    }

    /** The JVM does not say which class a thread waits for, so any initializer counts. */
    void watch() {
      if (naming.values().stream()
          .anyMatch(each -> each.root.equals(name) && isOtherInitializer(each.thread))) {
        Background.start(this::giveUpLock);
      } else if (hasLock.get()) {
        watchLater();
      }
    }

    void watchLater() {
      CompletableFuture.delayedExecutor(WATCH_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::watch);
    }

    private boolean isOtherInitializer(Thread other) {
      return other != thread
          && hasLock.get()
          && Arrays.stream(other.getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
    }
  }

  Roots(Node node) {
    this.node = node;
    this.table = new BucketTable(node, node.handle(Ids.ROOTS));
  }

  Object get(String name, Supplier<?> initial) {
    node.strand().usesSharedData(); // Before other threads can wait for this one's naming.
    long thread = ThreadIds.current();
    Naming outer = naming.put(thread, new Naming(Thread.currentThread(), name));
    try {
      if (outer != null) {
        makeWay(name);
      }
      Object value = asTheCallerSeesIt(name, initial);
      if (value == null) {
        // A strand of its own, so that naming a root does not publish what the caller has written.
        value = node.apart(strand -> table.get(strand, name));
      }
      if (value == null) {
        value = DroppedFrames.watch(() -> node.apart(strand -> make(strand, name, initial)));
      }
      Object root = requireNonNull(Shared.decode(value));
      requireCallersClass(root.getClass(), initial.getClass().getClassLoader());
      return root;
    } finally {
      naming.compute(thread, (same, inner) -> outer);
    }
  }

  /** Returns what follows a prefix in the names of the saved roots that begin with it. */
  List<String> namesAfter(String prefix) {
    return requireNonNull(node.apart(table::names)).stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  /** Writes as a concurrent map does, so it is never saved without the thread's earlier writes. */
  boolean remove(String name) {
    Strand strand = node.strand();
    return table.remove(strand.isInSnapshot() ? Shared.writer(describe(name)) : strand, name);
  }

  /**
   * Returns the root of the caller's snapshot, or replaces one that its atomic body has removed. A
   * static initializer is no part of either, since its field outlasts them.
   */
  private @Nullable Object asTheCallerSeesIt(String name, Supplier<?> initial) {
    Strand strand = node.strand();
    if (strand.isInSnapshot()) {
      return isInitializerInBlock() ? null : table.get(strand, name);
    } else if (!strand.isAtomic() && !strand.isTask()) {
      return null;
    }
    Handle bucket = table.bucket(name);
    boolean hasRemoved = strand.isAtomic() && strand.holds(bucket);
    if (!hasRemoved && !node.lookUps.isKeptByParent(strand, bucket)) {
      return null;
    }
    Object seen = table.get(strand, name);
    if (isInitializerInBlock() || (seen == null && !hasRemoved)) {
      throw new UnshareableException(
          "An open body of heap.atomically has removed "
              + describe(name)
              + ", and may yet be undone. So only its own thread can make that root, and no static"
              + " initializer can name it. Name it before or after the body.");
    }
    return seen != null ? seen : store(strand, name, supply(name, initial));
  }

  private static boolean isInitializerInBlock() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !frame.getClassName().equals(Blocks.class.getName()))
                    .anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  private static Object supply(String name, Supplier<?> initial) {
    return requireNonNull(initial.get(), () -> "The supplier of " + describe(name) + " gave null");
  }

  /** Lets a call from inside a root's own supplier go first. */
  private void makeWay(String name) {
    var own =
        makings.stream()
            .filter(each -> each.thread == Thread.currentThread() && each.name.equals(name))
            .toList();
    if (own.size() > 1) {
      throw new IllegalStateException("The supplier of " + describe(name) + " names that root.");
    }
    own.forEach(Making::giveUpLock);
  }

  private Object make(Strand strand, String name, Supplier<?> initial) {
    Handle bucket = table.bucket(name);
    node.acquire(strand, bucket, Mode.WRITE);
    Making making = new Making(name, strand);
    boolean hasLock = true;
    try {
      Object present = table.get(strand, name);
      if (present != null) {
        return present;
      }
      Object made;
      try {
        makings.add(making);
        making.watchLater();
        made = LooseHolders.run(List.of(bucket), () -> supply(name, initial));
      } finally {
        hasLock = making.hasLock.getAndSet(false);
        makings.remove(making);
      }
      return hasLock ? store(strand, name, made) : node.apart(next -> store(next, name, made));
    } finally {
      if (hasLock) {
        node.release(strand, bucket);
      }
    }
  }

  private Object store(Strand strand, String name, Object made) {
    StaticConstants.forget(made);
    return table.computeIfAbsent(
        strand, name, partition -> requireNonNull(Shared.encode(made, partition, describe(name))));
  }

  private static String describe(String name) {
    return "root \"" + name + "\"";
  }

  /** After a restart in a new loader, the caller's cast would fail and not say why. */
  private static void requireCallersClass(Class<?> type, @Nullable ClassLoader caller) {
    if (caller == type.getClassLoader() || !type.isAnnotationPresent(Woven.class)) {
      return;
    }
    try {
      if (Class.forName(type.getName(), false, caller) != type) {
        throw FieldAccess.twoLoaders(type.getName());
      }
    } catch (ClassNotFoundException e) {
      // The caller knows the root only by a supertype.
    }
  }
}
