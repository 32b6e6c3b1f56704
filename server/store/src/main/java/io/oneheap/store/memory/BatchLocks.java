package io.oneheap.store.memory;

import io.oneheap.protocol.Ids;
import java.util.Arrays;
import java.util.List;

/** A batch's write locks, sorted once, since each of its objects looks for some among them. */
public final class BatchLocks {
  private static final int PARTITION_BITS = Integer.numberOfTrailingZeros(Ids.PARTITIONS);

  /** Or 0 if there is no lock. */
  final long innermost;

  /** The {@link #key}s of the others. */
  private final long[] outer;

  /** Takes them innermost first. */
  public BatchLocks(List<Long> locks) {
    innermost = locks.isEmpty() ? 0 : locks.get(0);
    outer = new long[Math.max(0, locks.size() - 1)];
    for (int i = 0; i < outer.length; i++) {
      outer[i] = key(locks.get(i + 1));
    }
    Arrays.sort(outer);
  }

  boolean has(long lock) {
    return lock != 0 && (lock == innermost || Arrays.binarySearch(outer, key(lock)) >= 0);
  }

  /** Returns an object's {@link CommonLocks#near}. */
  int nearest(long id) {
    int found = Arrays.binarySearch(outer, key(id));
    int above = found >= 0 ? found : -found - 1;
    long nearest = CommonLocks.NO_NEAR;
    for (int i = Math.max(0, above - 1); i <= above && i < outer.length; i++) {
      long lock = Long.rotateLeft(outer[i], PARTITION_BITS);
      long distance = Ids.serial(lock) - Ids.serial(id);
      if (!Ids.isBucket(lock)
          && Ids.partition(lock) == Ids.partition(id)
          && Math.abs(distance) < Math.abs(nearest)) {
        nearest = distance;
      }
    }
    return (int) nearest;
  }

  /** Orders ids by partition, and then by serial number. */
  private static long key(long id) {
    return Long.rotateRight(id, PARTITION_BITS);
  }
}
