package io.oneheap.runtime.jvm;

import io.oneheap.UnshareableException;

/** The refusals that a node with another version might not meet. Not for programs. */
public final class OtherVersion {
  private OtherVersion() {}

  /** Returns what to throw when this node's code does not fit what the heap holds. */
  public static UnshareableException refusal(String message) {
    UnshareableException refusal = new UnshareableException(message);
    // A JVM with no agent can deserialize this cause. Some logs show nothing but its message.
    refusal.initCause(new ReflectiveOperationException(refusal.toString()));
    return refusal;
  }

  /** Also holds for the refusal of a missing class, whose cause is of the same family. */
  public static boolean isRefusal(Throwable failure) {
    return failure instanceof UnshareableException
        && failure.getCause() instanceof ReflectiveOperationException;
  }
}
