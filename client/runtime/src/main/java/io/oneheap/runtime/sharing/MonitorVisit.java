package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/**
 * One thread's stay in a monitor that has a name, from its outermost entry to its exit. Only that
 * thread uses this. Not for programs.
 */
public final class MonitorVisit {
  /** Where the thread is, and what it has done there. */
  public enum State {
    /** It is at the door, or in {@code wait}. */
    OUTSIDE,
    /** It is inside, and has used nothing shared so far. */
    LOCAL,
    /** It has used shared data, under the shared lock. */
    SHARED
  }

  public final Object monitor;
  public final Strand strand;
  public final @Nullable MonitorVisit outer;

  public State state = State.OUTSIDE;
  public @Nullable MonitorHabit habit;

  /** The shared lock, once the thread has taken it. */
  public @Nullable Handle lock;

  /** How many unshared monitors the thread has, counting this one. */
  public int monitors;

  public MonitorVisit(Object monitor, Strand strand, @Nullable MonitorVisit outer) {
    this.monitor = monitor;
    this.strand = strand;
    this.outer = outer;
  }

  /** Tells whether the lock is now taken early. */
  public boolean isEarly() {
    habit = habit != null ? habit : MonitorHabit.find(monitor);
    return habit != null && habit.isEarly();
  }

  public MonitorHabit requireHabit() {
    habit = habit != null ? habit : MonitorHabit.of(monitor);
    return habit;
  }
}
