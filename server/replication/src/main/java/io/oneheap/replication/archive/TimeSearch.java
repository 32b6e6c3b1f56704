package io.oneheap.replication.archive;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds the moment that stands for a time, among an archive's moments in their order. Their times
 * fall where the follower's clock was set back. A time that is there twice means the first.
 */
final class TimeSearch {
  /** A moment stands for the time after it for this long, unless there is a later one. */
  private static final Duration COVER = Duration.ofSeconds(2);

  private final Instant time;
  private @Nullable Moment previous;
  private @Nullable Moment found;
  private @Nullable Instant before;
  private @Nullable Instant after;

  TimeSearch(Instant time) {
    this.time = time;
  }

  static boolean covers(Instant moment, Instant time) {
    return !time.isBefore(moment) && !time.isAfter(moment.plus(COVER));
  }

  void consider(Moment moment) {
    if (found != null) {
      return;
    }
    Instant own = moment.time();
    if (own.isBefore(time)) {
      before = before == null || own.isAfter(before) ? own : before;
    } else if (own.equals(time)) {
      found = moment;
    } else if (previous != null && covers(previous.time(), time)) {
      found = previous;
    } else {
      after = after == null || own.isBefore(after) ? own : after;
    }
    previous = moment;
  }

  @Nullable Moment found() {
    return found;
  }

  /** Names the nearest times, if none was found. */
  String nearest() {
    if (before == null) {
      return "Its earliest is " + after;
    } else if (after == null) {
      return "Its latest is " + before + ". Leave out --at to restore that";
    }
    return "The follower or a stripe was away, and the nearest are %s and %s"
        .formatted(before, after);
  }
}
