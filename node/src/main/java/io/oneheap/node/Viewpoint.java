package io.oneheap.node;

import org.jspecify.annotations.Nullable;

/**
 * Decides which saved state of the heap a thread's reads show. Inside a call on a shared object
 * they all show one <i>moment</i>, which the first of them opens. Only that thread uses this, and
 * the public methods need no lock, send nothing and allocate nothing.
 */
public final class Viewpoint {
  // Woven code ends a call by clearing one of these, since a store cannot overflow the stack.
  private final boolean[] inCall = {false};
  private final boolean[] inRendering = {false};

  Viewpoint() {}

  /**
   * Begins a call whose reads show one moment. Returns the flag to clear when it ends, or null if
   * the thread is already in a call or a rendering.
   */
  public boolean @Nullable [] enterCall() {
    if (inCall[0] || inRendering[0]) {
      return null;
    }
    inCall[0] = true;
    return inCall;
  }

  /** Like {@link #enterCall}, but only taking a shared lock ends a rendering's moment. */
  public boolean @Nullable [] enterRendering() {
    if (inRendering[0]) {
      return null;
    }
    inRendering[0] = true;
    return inRendering;
  }

  /** Has a call's next read open a new moment, as after a sleep or a wait. */
  public void renew() {}
}
