package io.oneheap;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a web framework keeps the waits for a busy lock from taking all its threads. The object that
 * {@link Heap#connect} returns has this. Not for programs.
 */
public interface RequestHooks {
  /** One request's work on the thread that began it. No other thread may use this. */
  interface Request {
    /**
     * Returns whether its latest {@link LockBusyException} came before it had set off any work, and
     * it has saved nothing. This may follow {@link #end}.
     */
    boolean wasTurnedAway();

    /** Returns whether it has saved nothing, called no library and set off no work so far. */
    boolean isRepeatable();

    void noteWorkSetOff();

    /** Takes the calls into libraries so far to have set off nothing. */
    void forgetCalls();

    /** Runs the framework's own work, which is never refused, and which a repeat may do again. */
    <T extends @Nullable Object> T aside(Supplier<T> work);

    void end();
  }

  /**
   * Has this thread's waits for locks count. Until it has saved anything or set off work, one may
   * throw {@link LockBusyException}.
   *
   * @param mostWaiting how many requests may wait on this node. Zero is no bound
   */
  Request beginRequest(int mostWaiting);

  /** Counts the requests that are waiting for locks now. */
  int waitingRequests();

  /** Counts those that the bound has refused. */
  long refusedRequests();
}
