package io.oneheap.stripe.settings;

import io.oneheap.protocol.Limits;
import io.oneheap.store.ObjectStore;
import java.util.Optional;

/** The two things that a store can run out of: direct memory for bodies, and Java heap for ids. */
public final class Capacity {
  private Capacity() {}

  /** Batches on their way count too, or a burst of large ones would all find room. */
  public static boolean isFull(
      ServerSettings settings, ObjectStore store, long comingBytes, long comingObjects) {
    return store.usedBytes() + comingBytes >= settings.capacityBytes()
        || store.objects() + comingObjects >= settings.maxObjects();
  }

  /** The last batch to find room may take the store past its capacity, but not this far. */
  public static boolean isFarPast(ServerSettings settings, ObjectStore store, long comingBytes) {
    long marginBytes = Math.max(settings.capacityBytes() / 8, Limits.OBJECT_BYTES);
    return store.usedBytes() + comingBytes - marginBytes > settings.capacityBytes();
  }

  public static Optional<String> warning(ServerSettings settings, ObjectStore store) {
    double ofBytes = (double) store.usedBytes() / settings.capacityBytes();
    double ofObjects = (double) store.objects() / settings.maxObjects();
    double share = Math.max(ofBytes, ofObjects);
    if (share < 0.9) {
      return Optional.empty();
    }
    String state = share < 1 ? "The store is nearly full" : "The store is full";
    return Optional.of(
        ofBytes >= ofObjects
            ? state + ". Remove data, or restart with a larger --capacity."
            : ("%s: the Java heap has room for %d objects. Remove data, or restart with a larger"
                    + " -Xmx, or with no -Xmx and a larger --capacity.")
                .formatted(state, settings.maxObjects()));
  }
}
