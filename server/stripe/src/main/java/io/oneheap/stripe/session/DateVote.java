package io.oneheap.stripe.session;

import io.oneheap.replication.base.Uptime;
import io.oneheap.stripe.commit.Eras;
import io.oneheap.stripe.commit.Timeline;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells the elapsed time after all of a stripe's machines have rebooted. Each server's wall clock
 * is compared with its own record, so one that is steadily wrong still votes rightly.
 */
public final class DateVote {
  private static final long TOLERANCE_MILLIS = 10_000;

  /**
   * Names the wall clock of whichever server is the active. Their own count down from it, by place.
   */
  private static final long ACTIVE = -1;

  private DateVote() {}

  /** Returns null for a clock that was plainly never set. */
  public static @Nullable Uptime reading(int place, InstantSource calendar) {
    long millis = calendar.millis();
    return millis / 1000 < Eras.EARLIEST ? null : new Uptime(ACTIVE - 1 - place, millis);
  }

  static Uptime asActives(Uptime date) {
    return new Uptime(ACTIVE, date.millis());
  }

  /**
   * Returns the time on which two servers agree, if the actives' dates, then and now, give another.
   * Otherwise it is left to the nodes, which go by those dates, and check them against their own.
   *
   * @param dates the active's comes first
   */
  static OptionalLong millis(Timeline saved, List<Uptime> dates) {
    for (int i = 0; i < dates.size(); i++) {
      Uptime active = dates.get(0);
      OptionalLong time = saved.millisAt(dates.get(i));
      // Two mirrors may have booted with the same wrong date.
      if (agree(dates.get(i).millis(), active.millis())
          && dates.stream().skip(i + 1L).anyMatch(other -> agree(time, saved.millisAt(other)))
          && !agree(time, saved.millisAt(asActives(active)))) {
        return time;
      }
    }
    return OptionalLong.empty();
  }

  private static boolean agree(OptionalLong one, OptionalLong other) {
    return one.isPresent() && other.isPresent() && agree(one.getAsLong(), other.getAsLong());
  }

  private static boolean agree(long one, long other) {
    return Math.abs(one - other) <= TOLERANCE_MILLIS;
  }
}
