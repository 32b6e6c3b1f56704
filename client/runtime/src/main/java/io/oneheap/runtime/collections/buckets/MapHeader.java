package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slots of a concurrent map's own object, which tell how its keys are placed. Each call runs on
 * a strand of its own, so it sees what is saved now, and publishes nothing of the caller's.
 */
record MapHeader(Node node, Handle map) {
  /** True, unless the map is from a release that listed no {@linkplain KeyPlacement ways}. */
  static final int HAS_LISTED_WAYS = 0;

  static final int CHECKED_WAYS = 1;
  static final int KEY_TEXTS = 2;

  /** Null, or the owner of the counts of {@link Clears}. */
  static final int CLEARS = 3;

  // These three are those of the IndexLog.
  static final int LOG_LENGTH = 4;
  static final int FIRST_LOG_PAGE = 5;
  static final int LAST_LOG_PAGE = 6;

  /** Returns the slots of a new map. */
  static Object[] image() {
    return new Object[] {true};
  }

  /** Reads a slot with no lock, so it may be stale. */
  @Nullable Object peek(int slot) {
    return node.read(node.newOwnStrand(), map).get(slot);
  }

  /** Holds the map's guard, for {@link #get} and {@link #set}. */
  <T> T locked(Mode mode, Supplier<T> work) {
    return onNewStrand(node.guardOf(map), mode, work);
  }

  /**
   * Holds a bucket's write lock around the guard's. The guard's release then publishes, and so the
   * next thread can take it while that batch is being saved.
   */
  <T> T lockedWith(Handle bucket, Supplier<T> work) {
    return apart(
        bucket, () -> Unwinding.locked(node, node.strand(), node.guardOf(map), Mode.WRITE, work));
  }

  /** Holds some other write lock, and not the guard. */
  <T> T apart(Handle lock, Supplier<T> work) {
    return onNewStrand(lock, Mode.WRITE, work);
  }

  private <T> T onNewStrand(Handle lock, Mode mode, Supplier<T> work) {
    Strand strand = node.newStrand();
    Strand callers = node.swapStrand(strand);
    try {
      return Unwinding.locked(node, strand, lock, mode, work);
    } finally {
      node.swapStrand(callers);
    }
  }

  @Nullable Object get(int slot) {
    return node.read(node.strand(), map).get(slot);
  }

  void set(int slot, @Nullable Object value) {
    node.set(node.strand(), map, slot, value);
  }

  void setToNewObjectIfNull(int slot) {
    if (get(slot) == null) {
      set(slot, Shared.encode(new Object(), Ids.partition(map.id()), "a concurrent map"));
    }
  }
}
