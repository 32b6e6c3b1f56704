package io.oneheap.replication.base;

import org.jspecify.annotations.Nullable;

/**
 * A reading of one server's monotonic clock, which runs on while its process restarts.
 *
 * @param boot the same for all of that server's readings, until its machine reboots
 * @param date its wall clock at that instant, under a name that outlasts reboots. It is null below
 *     level 2
 */
public record Uptime(long boot, long millis, @Nullable Uptime date) {
  public Uptime(long boot, long millis) {
    this(boot, millis, null);
  }

  public Uptime withDate(@Nullable Uptime reading) {
    return new Uptime(boot, millis, reading);
  }

  public Uptime after(long ageMillis) {
    return new Uptime(boot, millis + ageMillis, date == null ? null : date.after(ageMillis));
  }
}
