package io.oneheap.node.section;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which keys an atomic body's walks have met in one concurrent map. The first walk counts, unless
 * the latest was made under a further lock. Thread-safe.
 */
public final class WalkReads {
  /**
   * The entries that a walk found in the buckets above {@code after}, up to {@code last}. Each has
   * its bucket, in ascending order, and its stored key's digest.
   *
   * @param writeLocks how many the body had by then
   */
  @SuppressWarnings("ArrayRecordComponent") // A map may have millions of entries.
  public record Stretch(long after, long last, long[] buckets, long[] keys, int writeLocks) {
    private long[] keysIn(long bucket) {
      int from = Math.max(0, Arrays.binarySearch(buckets, bucket));
      while (from > 0 && buckets[from - 1] == bucket) {
        from--;
      }
      int to = from;
      while (to < buckets.length && buckets[to] == bucket) {
        to++;
      }
      return Arrays.copyOfRange(keys, from, to);
    }
  }

  private final List<Stretch> first = new ArrayList<>();
  private final List<Stretch> latest = new ArrayList<>();

  WalkReads() {}

  synchronized void add(Stretch stretch) {
    if (first.isEmpty() || stretch.last > first.get(first.size() - 1).last) {
      first.add(stretch);
    }
    if (stretch.after == 0) {
      latest.clear();
    }
    latest.add(stretch);
  }

  /** Tells whether the walk that counts has met keys in a bucket which fail the test. */
  public synchronized boolean hasMissed(BodyReads body, long bucket, Predicate<long[]> isCurrent) {
    Stretch earliest = covering(first, bucket);
    if (earliest == null || isCurrent.test(earliest.keysIn(bucket))) {
      return false;
    }
    Stretch again = covering(latest, bucket);
    return again == null
        || !isCurrent.test(again.keysIn(bucket))
        || body.furtherLock(earliest.writeLocks, again.writeLocks, bucket) == null;
  }

  private static @Nullable Stretch covering(List<Stretch> stretches, long bucket) {
    for (Stretch stretch : stretches) {
      if (stretch.after < bucket && bucket <= stretch.last) {
        return stretch;
      }
    }
    return null;
  }
}
