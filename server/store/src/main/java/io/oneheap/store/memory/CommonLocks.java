package io.oneheap.store.memory;

import io.oneheap.protocol.Ids;
import java.util.List;

/**
 * Up to two locks that every change to one object has had, since some stamp. A batch may name many
 * locks, so these two are a guess at which will last. A wrong guess knows less, and nothing false.
 *
 * @param since the changes in question have higher stamps. If it is 0 and there is no lock, the
 *     object is as it was created
 * @param inner the innermost lock of the first such change, or 0 once a change has lacked it
 * @param near the other lock of that change that was made closest to the object, as the difference
 *     of their serial numbers in one partition; or {@link #NO_NEAR}
 */
public record CommonLocks(long since, long inner, int near) {
  public static final int NO_NEAR = Integer.MIN_VALUE;

  public static final CommonLocks UNCHANGED = unknownThrough(0);

  /** Says nothing of the changes up to a stamp. There have been none since. */
  public static CommonLocks unknownThrough(long stamp) {
    return new CommonLocks(stamp, 0, NO_NEAR);
  }

  /** Returns whether every change after a stamp is known to have had one of these locks. */
  public boolean cover(long id, long afterStamp, List<Long> locks) {
    return equals(UNCHANGED)
        || (since <= afterStamp && (isAmong(inner, locks) || isAmong(nearLock(id), locks)));
  }

  /** Returns false if the latest changes are known to have had only other locks in common. */
  public boolean mayInclude(long id, long lock) {
    return (inner == 0 && near == NO_NEAR) || inner == lock || nearLock(id) == lock;
  }

  /**
   * Returns what is known after one more change, which takes the object from one stamp to the next.
   *
   * @param locks those of its batch
   */
  public CommonLocks after(long id, long fromStamp, long toStamp, BatchLocks locks) {
    boolean keepsInner = locks.has(inner);
    boolean keepsNear = locks.has(nearLock(id));
    if (keepsInner || keepsNear) {
      return new CommonLocks(since, keepsInner ? inner : 0, keepsNear ? near : NO_NEAR);
    } else if (locks.innermost == 0) {
      return unknownThrough(toStamp);
    }
    return new CommonLocks(equals(UNCHANGED) ? 0 : fromStamp, locks.innermost, locks.nearest(id));
  }

  private long nearLock(long id) {
    return near == NO_NEAR ? 0 : Ids.of(Ids.serial(id) + near, Ids.partition(id));
  }

  private static boolean isAmong(long lock, List<Long> locks) {
    return lock != 0 && locks.contains(lock);
  }
}
