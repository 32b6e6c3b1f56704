package io.oneheap.runtime.monitors;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What this node has seen one synchronized statement do, on one service or on any value.
 * Thread-safe.
 */
final class Habit {
  /** How many visits that use nothing shared make up for one that does. */
  private static final int WEIGHT_OF_USE = 16;

  private static final int EARLY_FROM = 4 * WEIGHT_OF_USE;

  /** By statement. Values come and go, so they teach one another. */
  private static final Map<String, Habit> ON_VALUES = new ConcurrentHashMap<>();

  /** Whether it has ever used shared data after another lock, or a reading of a clock. */
  volatile boolean usesAfterLockOrClock;

  // These two only steer speed, so a lost update does no harm.
  private int recentUse;
  private boolean isEarly;

  /** Returns null if the statement has never needed a shared lock there. */
  static @Nullable Habit find(Visit visit) {
    if (visit.isOfValue()) {
      return ON_VALUES.get(visit.statement);
    }
    Door door = visit.doorIfAny();
    return door == null ? null : door.habits.get(visit.statement);
  }

  static Habit of(Visit visit) {
    Map<String, Habit> all = visit.isOfValue() ? ON_VALUES : visit.door().habits;
    return all.computeIfAbsent(visit.statement, any -> new Habit());
  }

  /** Tells whether it needs the lock so often that its threads had better queue for that. */
  boolean isEarly() {
    return isEarly;
  }

  void visited() {
    if (recentUse > 0) {
      recentUse--;
    } else if (isEarly) {
      isEarly = false;
    }
  }

  /** Counts a visit that has needed the lock. */
  void used() {
    recentUse = Math.min(recentUse + WEIGHT_OF_USE, EARLY_FROM);
    isEarly |= recentUse == EARLY_FROM;
  }
}
