package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.NodeThread;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.ExecutorThread;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reads the static field that a stored constant names. The reader's code may never use that class,
 * so its initializer may need the reader's locks, or fail on this node. The JVM's wait for a class
 * has no end, so this waits only for the field, and not for ever. Not for programs.
 */
public final class ConstantFields {
  private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Set<Field> FAILED = ConcurrentHashMap.newKeySet();

  private ConstantFields() {}

  /** Returns the field's value, or null if its initializer has failed before making it. */
  static @Nullable Object read(Field field) {
    Class<?> declarer = field.getDeclaringClass();
    if (JdkInternals.isInitialised(declarer) || FAILED.contains(field)) {
      return JdkInternals.peekStatic(field);
    }
    ExecutorThread.using(declarer);
    Object own = awaitOtherThread(field);
    if (own == null) {
      outsideSnapshot(() -> initialize(field));
      own = JdkInternals.peekStatic(field);
    }
    if (own == null && !JdkInternals.isInitialised(declarer) && !FAILED.contains(field)) {
      throw refusal(
          field, "reads it before it has made it. Declare it above the code that reads the heap.");
    }
    return own;
  }

  /** Returns the value once it is made, or null once no other thread is about to make it. */
  private static @Nullable Object awaitOtherThread(Field field) {
    Class<?> declarer = field.getDeclaringClass();
    Thread started =
        runnerOf(declarer) == null && holdsOnlyReadLocks() ? startInitializer(field) : null;
    for (Duration stuck = Duration.ZERO; stuck.compareTo(PATIENCE) < 0; ) {
      Thread runner = runnerOf(declarer);
      if (runner == null && started != null && started.isAlive()) {
        runner = started;
      }
      Object made = JdkInternals.peekStatic(field);
      if (made != null || runner == null || runner == Thread.currentThread()) {
        return made;
      }
      Duration before = Shared.node().lookUps.deadlockTime();
      LockSupport.parkNanos(POLL_NANOS);
      if (runner.getState() != Thread.State.RUNNABLE) {
        stuck = stuck.plus(Shared.node().lookUps.deadlockTime().minus(before));
      }
    }
    throw refusal(
        field,
        ("has been waiting for %d s and has not made it. It may need a lock that this thread"
                + " holds. Try again. %s")
            .formatted(PATIENCE.toSeconds(), howToMove(field)));
  }

  /** A class waits for its superclasses. */
  private static @Nullable Thread runnerOf(@Nullable Class<?> type) {
    if (type == null || JdkInternals.isInitialised(type)) {
      return null;
    }
    Thread runner = InitializerEffects.threadIn(type);
    return runner != null ? runner : runnerOf(type.getSuperclass());
  }

  /**
   * On such a thread an initializer could not write under those locks. On any other it stays, since
   * there it can take again what the reader holds.
   */
  private static boolean holdsOnlyReadLocks() {
    Strand strand = Shared.node().strand();
    return strand.locks().any()
        && !strand.holdsWriteLock()
        && !ThreadLocks.current().any()
        && !InitializerEffects.isThreadInAny();
  }

  /** The new thread passes on what it inherits to any that the initializer starts. */
  private static Thread startInitializer(Field field) {
    Thread thread = NodeThread.inheriting(() -> initialize(field), "oneheap-initializer");
    thread.start();
    return thread;
  }

  /**
   * An initializer runs only once, so it must be able to write. Another strand would lack the
   * reader's locks.
   */
  public static void outsideSnapshot(Runnable initializing) {
    Node node = Shared.node();
    if (!node.strand().isInSnapshot() || node.strand().locks().any()) {
      initializing.run();
      return;
    }
    Strand readers = node.swapStrand(node.newOwnStrand());
    try {
      initializing.run();
    } finally {
      node.swapStrand(readers);
    }
  }

  private static void initialize(Field field) {
    try {
      Constants.valueOf(field);
    } catch (LinkageError failed) {
      if (FAILED.add(field)) {
        System.getLogger("io.oneheap")
            .log(
                System.Logger.Level.WARNING,
                about(
                    field,
                    "failed on this node. The constant can be read, but that class cannot be used"
                        + " until a restart. "
                        + howToMove(field)),
                Objects.requireNonNullElse(failed.getCause(), failed));
      }
    }
  }

  private static String howToMove(Field field) {
    return ConstantName.howToMove(field.getDeclaringClass(), field.getName());
  }

  private static UnshareableException refusal(Field field, String fault) {
    return new UnshareableException(about(field, fault));
  }

  private static String about(Field field, String fault) {
    return "The heap holds the constant %s.%s, but that class's static initializer %s"
        .formatted(field.getDeclaringClass().getName(), field.getName(), fault);
  }
}
