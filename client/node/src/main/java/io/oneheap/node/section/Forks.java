package io.oneheap.node.section;

import org.jspecify.annotations.Nullable;

/** Links a call's moment with those of its forks, such as the parts of a parallel stream. */
public final class Forks {
  /** In a fork, the read view of the call that it is a part of. */
  public @Nullable ReadView caller;

  /** Set in a fork of a snapshot, even one that begins after the snapshot has ended. */
  public boolean isOfSnapshot;

  private final ReadView view;

  /**
   * Whether a fork of this call has left its moment, and so may have written or seen later state.
   */
  private volatile boolean anyHasMovedOn;

  Forks(ReadView view) {
    this.view = view;
  }

  /** Returns the read view of the call that the thread works for, which may be its own. */
  public ReadView whole() {
    return caller == null ? view : caller;
  }

  /** Follows a parallel stream, after which the call must see what its forks have seen and done. */
  public void joined() {
    if (whole().forks.anyHasMovedOn && !view.inSnapshot) {
      anyHasMovedOn = false;
      view.close();
    }
  }

  /** Returns whether this thread's forks can still read one of its moments. Any thread may ask. */
  public boolean stillShare(Moment own) {
    return view.isInMoment() && own.generation == view.generation;
  }

  /** Returns whether the thread is reading that moment, as its own or as a fork's. */
  public boolean reads(Moment shared) {
    return view.isInMoment() && view.moment != null && view.moment.origin.equals(shared);
  }

  /** Notes that the thread has left its moment in the midst of a call. */
  void movedOn() {
    if (caller != null) {
      caller.forks.anyHasMovedOn = true;
    }
  }

  void forgetMoves() {
    if (anyHasMovedOn) {
      anyHasMovedOn = false;
    }
  }
}
