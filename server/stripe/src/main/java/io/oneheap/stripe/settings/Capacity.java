package io.oneheap.stripe.settings;

import io.oneheap.protocol.Limits;
import io.oneheap.store.ObjectStore;
import java.util.Optional;

/** The two things that a store can run out of: direct memory for bodies, and Java heap for ids. */
public final class Capacity {
  /** These two are as {@code ServerJvm} has them, when it works out the most objects. */
  private static final int JAVA_BYTES_PER_OBJECT = 64;

  private static final long MOST_WORKING_BYTES = 512 << 20;

  /** About 20 ms of work. */
  private static final long MOST_QUEUED_BYTES = 4 << 20;

  /** No server's JVM has less. */
  private static final long LEAST_WORKING_BYTES = 8 << 20;

  /** A map's place in the index of maps takes as much Java heap as this many objects do. */
  private static final int OBJECTS_PER_MAP = 4;

  private static final int NEARLY_FULL_PERCENT = 80;

  private Capacity() {}

  /** Returns the Java heap that is set aside for work in progress, however full the store is. */
  public static long workingBytes(ServerSettings settings) {
    return Math.max(
        LEAST_WORKING_BYTES, Math.min(javaBytes(settings.maxObjects()), MOST_WORKING_BYTES));
  }

  /**
   * Returns the Java heap that grants may take, and that followed copies may take too. Each has a
   * quarter of what the index leaves.
   */
  public static long trackingBytes(ServerSettings settings, ObjectStore store) {
    long unusedBytes = javaBytes(Math.max(0, settings.maxObjects() - indexed(store)));
    return (workingBytes(settings) + unusedBytes) / 4;
  }

  /** Returns how large an object the Java heap has room to work on, which takes a few copies. */
  public static long largestRewriteBytes(ServerSettings settings) {
    return workingBytes(settings) / 4;
  }

  /** Returns how much the batches on their way may add to the store without being counted. */
  public static long uncountedBytes(ServerSettings settings) {
    return Math.min(settings.capacityBytes() / 64, largestRewriteBytes(settings) / 2);
  }

  private static long javaBytes(long objects) {
    return Math.min(objects, Long.MAX_VALUE / 2 / JAVA_BYTES_PER_OBJECT) * JAVA_BYTES_PER_OBJECT;
  }

  private static long indexed(ObjectStore store) {
    return store.objects() + OBJECTS_PER_MAP * store.maps();
  }

  /** Returns whether so much more would fill the store. */
  public static boolean isFull(
      ServerSettings settings, ObjectStore store, long comingBytes, long comingObjects) {
    return store.usedBytes() + comingBytes >= settings.capacityBytes()
        || comingObjects >= freeObjects(settings, store);
  }

  /** Returns how many more objects the Java heap has room for. */
  public static long freeObjects(ServerSettings settings, ObjectStore store) {
    return settings.maxObjects() - indexed(store);
  }

  /** The last batch to find room may take the store past its capacity, but by no more than this. */
  public static long overrunBytes(ServerSettings settings) {
    return Math.max(settings.capacityBytes() / 8, Limits.OBJECT_BYTES);
  }

  /** Returns the Java heap that open calls may take, with their arguments. */
  public static long openCallBytes(ServerSettings settings) {
    return workingBytes(settings) / 8;
  }

  /** Returns how much the tasks that wait for the active's back may keep alive. */
  public static long queuedBytes(ServerSettings settings) {
    return Math.min(workingBytes(settings) / 32, MOST_QUEUED_BYTES);
  }

  /** Returns how much of the scarcer of the two is taken, or zero unless that is nearly all. */
  public static int percentIfNearlyFull(ServerSettings settings, ObjectStore store) {
    int percent =
        (int) (100 * Math.max(shareOfBytes(settings, store), shareOfIds(settings, store)));
    return percent < NEARLY_FULL_PERCENT ? 0 : Math.min(100, percent);
  }

  /** Returns how much of the room for objects is taken, rounded down. */
  public static long percentOfObjects(ServerSettings settings, ObjectStore store) {
    return 100 * indexed(store) / settings.maxObjects();
  }

  private static double shareOfBytes(ServerSettings settings, ObjectStore store) {
    return (double) store.usedBytes() / settings.capacityBytes();
  }

  private static double shareOfIds(ServerSettings settings, ObjectStore store) {
    return (double) indexed(store) / settings.maxObjects();
  }

  public static Optional<String> warning(ServerSettings settings, ObjectStore store) {
    int percent = percentIfNearlyFull(settings, store);
    if (percent == 0) {
      return Optional.empty();
    }
    String state = percent < 100 ? "The store is nearly full" : "The store is full";
    return Optional.of(
        shareOfBytes(settings, store) >= shareOfIds(settings, store)
            ? state + ". Remove data, or restart with a larger --capacity."
            : ("%s: the Java heap has room for %d objects, and a concurrent map counts as five."
                    + " Remove data, or restart with a larger"
                    + " -Xmx, or with no -Xmx and a larger --capacity.")
                .formatted(state, settings.maxObjects()));
  }
}
