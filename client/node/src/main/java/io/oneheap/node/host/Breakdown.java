package io.oneheap.node.host;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.engine.moments.MomentLostException;
import org.jspecify.annotations.Nullable;

/**
 * Whether an unexpected throw, such as an {@link OutOfMemoryError}, has cut the node's own work
 * short. Its state cannot be trusted then, so it sends nothing more and every call fails. The
 * stripe frees its locks when the lease expires. Thread-safe.
 */
public final class Breakdown {
  private volatile @Nullable Throwable cause;

  /** Ignores what the core throws on purpose. It needs no memory. */
  void note(Throwable thrown) {
    boolean intended =
        !(thrown instanceof Error)
            && (thrown instanceof HeapException
                || thrown instanceof MomentLostException
                || thrown instanceof IllegalMonitorStateException);
    if (!intended) {
      cause(thrown);
    }
  }

  public void cause(Throwable thrown) {
    if (cause == null) {
      cause = thrown;
    }
  }

  public boolean hasHappened() {
    return cause != null;
  }

  /** Refuses a call that has done nothing yet. */
  public void refuseCall() {
    if (hasHappened()) {
      throw caused(
          new HeapUnavailableException(
              describe() + " The thread's changes since its last release are dropped."));
    }
  }

  /** Ends a call that has begun, and so may have sent something. */
  void endCall() {
    if (hasHappened()) {
      throw caused(
          new OutcomeUnknownException(
              describe() + " The thread's last changes may or may not be saved."));
    }
  }

  /** Tells the operator. */
  void announce() {
    CoreRunner.LOG.log(System.Logger.Level.ERROR, describe(), cause);
  }

  private HeapException caused(HeapException failure) {
    failure.initCause(cause);
    return failure;
  }

  public String describe() {
    return "This node has left the heap, because "
        + cause
        + " cut its work short. Other nodes get its locks when its lease expires. Restart this"
        + " process.";
  }
}
