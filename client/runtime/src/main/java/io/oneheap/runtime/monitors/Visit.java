package io.oneheap.runtime.monitors;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's stay in a monitor that has a name, from its outermost entry to its exit. Other
 * threads call only {@link #waitsForLocks}.
 */
final class Visit {
  /** Where the thread is, and what it has done there. */
  enum State {
    /** It is at the door, or in {@code wait}. */
    OUTSIDE,
    /** It is inside, and has not needed the shared locks so far. */
    LOCAL,
    /** It has needed them, and has them. */
    SHARED
  }

  final Object monitor;

  /** The synchronized block or method, as {@link io.oneheap.runtime.jvm.BlockCode} names it. */
  final String statement;

  final Strand strand;
  final @Nullable Visit outer;

  State state = State.OUTSIDE;

  /** The shared locks that it has taken: one for each name, or none. */
  List<Handle> locks = List.of();

  /** Holds those: the thread's own strand, or a second one where that may take no lock. */
  Strand holder;

  /** How many unshared monitors the thread has, counting this one. */
  int monitors;

  /** The statement's {@code this}, or else the monitor. */
  Object owner;

  /** Whether that, or a collection that its method is given, is shared. */
  boolean isGivenSharedData;

  boolean hasLockedOrReadClock;

  /** Set while it waits for the shared locks from inside the real monitor. */
  volatile boolean isAsking;

  /** Set while the delegated method around it counts as a plain one, and ends that. */
  @Nullable Runnable resumeDelegated;

  private @Nullable Door door;

  Visit(Object monitor, String statement, Strand strand, @Nullable Visit outer) {
    this.monitor = monitor;
    this.statement = statement;
    this.strand = strand;
    this.outer = outer;
    holder = strand;
    owner = monitor;
  }

  static @Nullable Visit innermost(HeldMonitors held) {
    return (Visit) held.visit;
  }

  /** Returns the current thread's visit to a monitor. */
  static @Nullable Visit to(Object monitor) {
    Visit each = innermost(HeldMonitors.current());
    while (each != null && each.monitor != monitor) {
      each = each.outer;
    }
    return each;
  }

  /** Tells whether the thread is asking for this monitor's locks, or for those of one around it. */
  boolean waitsForLocks() {
    return isAsking || (outer != null && outer.waitsForLocks());
  }

  boolean isOfValue() {
    return MonitorNames.isNamedByContent(monitor);
  }

  boolean hasLocks() {
    return !locks.isEmpty();
  }

  boolean isOnOwnStrand() {
    return holder.equals(strand);
  }

  /** Returns null if no thread of this node has needed the monitor's shared locks. */
  @Nullable Door doorIfAny() {
    door = door != null ? door : Door.find(monitor);
    return door;
  }

  Door door() {
    door = door != null ? door : Door.of(this);
    return door;
  }

  /** Precedes a wait, or follows the exit. */
  void leftMonitor() {
    if (door != null) {
      door.left(this);
    }
  }
}
