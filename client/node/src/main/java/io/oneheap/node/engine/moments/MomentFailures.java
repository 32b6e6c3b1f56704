package io.oneheap.node.engine.moments;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.PartlySavedException;

/** What a call or a rendering throws when it cannot go on in one moment. */
public final class MomentFailures {
  private static final String TOO_OLD =
      "This call on a shared object has read one moment for over ";

  private MomentFailures() {}

  /** Tells whether a call failed for its length, as a repeat would too. */
  public static boolean isTooOld(Throwable failure) {
    if (failure instanceof PartlySavedException && failure.getCause() != null) {
      return isTooOld(failure.getCause());
    }
    return failure instanceof HeapUnavailableException
        && String.valueOf(failure.getMessage()).startsWith(TOO_OLD);
  }

  static HeapException lost() {
    return new HeapUnavailableException(
        "The moment that this call or rendering reads is lost: the servers no longer have the"
            + " shared objects as they were when it began. Repeat it. If this recurs, use"
            + " heap.snapshot, or render into a buffer if the output is slow.");
  }

  static HeapException openedInOutage() {
    return new HeapUnavailableException(
        "The moment that this call or rendering reads opened while a stripe was away, and may be too"
            + " old for that stripe. Repeat it.");
  }

  static HeapException youngerObject() {
    return new HeapUnavailableException(
        "This call or rendering has met a shared object that was created after its moment, and"
            + " what it has read so far has changed since. Repeat it. To avoid this, get the object"
            + " before the call, or from a shared collection.");
  }

  public static HeapException innerLockIsAhead() {
    return new HeapUnavailableException(
        "This rendering takes one lock inside another, and no one moment suits both: the outer lock"
            + " has changed since the rendering began, and a block that may have set the rendering"
            + " off was then inside the inner one. Repeat it. To avoid this, use heap.snapshot, or"
            + " hold the outer lock around the rendering.");
  }

  static HeapException tooOld(long seconds) {
    return new HeapUnavailableException(
        TOO_OLD
            + seconds
            + " s, and the object that it now reads is out of date. If it is a loop that should see"
            + " changes, have each round sleep, take a lock or read a volatile field. If it is one"
            + " long computation, put it in heap.snapshot.");
  }
}
