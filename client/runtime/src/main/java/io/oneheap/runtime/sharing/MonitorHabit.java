package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says when this node's threads take the shared lock of one monitor that has a name: <i>early</i>,
 * ahead of the real monitor, or <i>late</i>, as they first use shared data inside it.
 *
 * <p>The two must not mix, or a thread at the door would hold the lock that the one inside needs.
 * So only a thread inside the real monitor changes this, and only if it has the shared lock or is
 * about to leave. Not for programs.
 */
public final class MonitorHabit {
  /** How many visits that use nothing shared make up for one that does. */
  private static final int WEIGHT_OF_USE = 16;

  private static final int EARLY_FROM = 4 * WEIGHT_OF_USE;

  private static final WeakIdentityMap<MonitorHabit> ALL = new WeakIdentityMap<>(gone -> {});

  private enum State {
    LATE,
    EARLY,
    ALWAYS_EARLY
  }

  /** Says that no other node waited on the monitor, as this node had that grant of its lock. */
  public record Unawaited(Handle lock, long grant) {}

  /** Guarded by the real monitor. */
  public @Nullable Unawaited unawaited;

  private volatile State state = State.LATE;

  /** Guarded by the real monitor. */
  private int recentUse;

  private MonitorHabit() {}

  /** Returns null if the lock has never been needed, which counts as late. */
  public static @Nullable MonitorHabit find(Object monitor) {
    return ALL.isEmpty() || HashHeaders.isUnhashed(monitor) ? null : ALL.get(monitor);
  }

  public static MonitorHabit of(Object monitor) {
    MonitorHabit made = new MonitorHabit();
    return Objects.requireNonNullElse(ALL.putIfAbsent(monitor, made), made);
  }

  public boolean isEarly() {
    return state != State.LATE;
  }

  public boolean isAlwaysEarly() {
    return state == State.ALWAYS_EARLY;
  }

  /**
   * Counts a thread that has come in.
   *
   * @param mayTurnLate whether it has the shared lock, and will not keep that after it has left
   */
  public void visited(boolean mayTurnLate) {
    if (recentUse > 0) {
      recentUse--;
    } else if (mayTurnLate && state == State.EARLY) {
      state = State.LATE;
    }
  }

  /** Counts a visit that has used shared data. */
  public void used() {
    recentUse = Math.min(recentUse + WEIGHT_OF_USE, EARLY_FROM);
    if (recentUse == EARLY_FROM) {
      turnEarly();
    }
  }

  public void turnEarly() {
    if (state == State.LATE) {
      state = State.EARLY;
    }
  }

  public void stayEarly() {
    state = State.ALWAYS_EARLY;
  }
}
