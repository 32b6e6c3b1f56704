package io.oneheap.stripe.metrics;

import io.oneheap.protocol.operator.Vitals.Queued;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the locks that nodes queue for most, in bounded memory. When the table is full it drops its
 * colder half, so a hot lock's count stays exact among any number of cold ones.
 */
final class Contention {
  static final long PERIOD_NANOS = 2_000_000_000L;
  private static final int TRACKED = 1024;
  private static final int SHOWN = 20;

  private static final class Tally {
    long handOffs;
    long waitNanos;
  }

  private final Long2ObjectOpenHashMap<Tally> tallies = new Long2ObjectOpenHashMap<>();
  private List<Queued> hottest = List.of();
  private long periodStartNanos;

  Contention(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  void add(long lock, long waitNanos) {
    Tally tally = tallies.get(lock);
    if (tally == null) {
      if (tallies.size() == TRACKED) {
        dropColder();
      }
      tally = new Tally();
      tallies.put(lock, tally);
    }
    tally.handOffs++;
    tally.waitNanos += waitNanos;
  }

  private void dropColder() {
    for (long floor = 1; tallies.size() > TRACKED / 2; floor *= 2) {
      long dropped = floor;
      tallies.values().removeIf(tally -> tally.handOffs <= dropped);
    }
  }

  void tick(long nowNanos) {
    long periodNanos = nowNanos - periodStartNanos;
    if (periodNanos >= PERIOD_NANOS) {
      hottest =
          tallies.long2ObjectEntrySet().stream()
              .map(
                  entry -> {
                    Tally tally = entry.getValue();
                    return new Queued(
                        entry.getLongKey(), tally.handOffs, tally.waitNanos, periodNanos);
                  })
              .sorted(Comparator.comparingLong(Queued::handOffs).reversed())
              .limit(SHOWN)
              .toList();
      tallies.clear();
      periodStartNanos = nowNanos;
    }
  }

  /** Returns the hottest locks of the last whole period, hottest first. */
  List<Queued> hottest() {
    return hottest;
  }
}
