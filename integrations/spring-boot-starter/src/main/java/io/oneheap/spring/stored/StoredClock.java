package io.oneheap.spring.stored;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last published reading of the clock by which sessions expire. Its monitor guards it. */
public final class StoredClock {
  /** How often each node notes its wall clock. */
  public static final long NOTE_MILLIS = 60_000;

  private long millis = System.currentTimeMillis();

  /** The wall clock of the node that published the reading. */
  private long wallMillis = millis;

  /**
   * The wall clocks of the nodes that ran lately. Null in a clock that an earlier release stored.
   */
  private @Nullable Map<String, WallClock> wallClocks;

  /** How far a node's wall clock was ahead of this clock, at some reading. */
  private record WallClock(long leadMillis, long notedMillis) {}

  /** Needs no lock. */
  public long millis() {
    return millis;
  }

  /** Never sets the clock back. */
  public synchronized void advanceTo(long reading) {
    millis = Math.max(millis, reading);
    wallMillis = System.currentTimeMillis();
  }

  public synchronized void noteWallClock(String node, long leadMillis) {
    if (wallClocks == null) {
      wallClocks = new HashMap<>();
    }
    wallClocks.values().removeIf(clock -> !isRecent(clock));
    wallClocks.put(node, new WallClock(leadMillis, millis));
  }

  private boolean isRecent(WallClock clock) {
    return millis - clock.notedMillis < 3 * NOTE_MILLIS;
  }

  /**
   * Adds the time for which no node ran, which only wall clocks can tell. It goes by the median of
   * the last nodes, so that one wrong clock among them counts for nothing.
   */
  public synchronized void addDowntime() {
    long lead = System.currentTimeMillis() - millis;
    long[] times =
        (wallClocks == null ? Map.<String, WallClock>of() : wallClocks)
            .values().stream()
                .filter(this::isRecent)
                .mapToLong(clock -> lead - clock.leadMillis)
                .sorted()
                .toArray();
    if (times.length == 0) {
      advanceTo(millis + System.currentTimeMillis() - wallMillis);
    } else {
      // Of two in the middle, the shorter ends no session early. A negative one is plainly wrong.
      long shorter = times[(times.length - 1) / 2];
      advanceTo(millis + (shorter > -NOTE_MILLIS ? shorter : times[times.length / 2]));
    }
  }
}
