package io.oneheap.node;

/**
 * Decides which saved state of the heap a thread's reads show. Inside a call on a shared object
 * they all show one <i>moment</i>, which the first of them opens. Only that thread uses this, and
 * the public methods need no lock, send nothing and allocate nothing.
 */
public final class Viewpoint {
  private static final int OUTSIDE = 0;
  private static final int CALL = 1;
  private static final int RENDERING = 2;

  private int scope = OUTSIDE;

  Viewpoint() {}

  /** Begins a call whose reads show one moment. Calls nest. Pass the result to {@link #leave}. */
  public int enterCall() {
    return enter(CALL);
  }

  /** Like {@link #enterCall}, but the moment is not renewed for its age. */
  public int enterRendering() {
    return enter(RENDERING);
  }

  /** Ends a call or a rendering, and any inside it that an error has kept from ending. */
  public void leave(int outerScope) {
    scope = outerScope;
  }

  /** Has the next read open a new moment, as after a sleep or a wait. */
  public void renew() {}

  private int enter(int wanted) {
    int outer = scope;
    scope = Math.max(outer, wanted);
    return outer;
  }
}
