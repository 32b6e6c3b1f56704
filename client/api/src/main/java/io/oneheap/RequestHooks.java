package io.oneheap;

import java.util.function.BooleanSupplier;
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
     * Returns whether it has saved anything or set off work, or the agent has seen it call a
     * library. This may follow {@link #end}.
     */
    boolean hasHadEffect();

    void noteWorkSetOff();

    /**
     * A filter has set a cookie, which a refusal keeps. So it is an effect if a filter has also
     * written anything, since the cookie may tell of that.
     */
    void noteCookie();

    /** Runs the framework's own work, which is never refused, and which a repeat may do again. */
    <T extends @Nullable Object> T aside(Supplier<T> work);

    void end();
  }

  /**
   * Has this thread's waits for locks count. One that finds no room may throw {@link
   * LockBusyException}.
   *
   * @param mostWaiting how many requests may wait on this node. Zero is no bound
   * @param mayRefuse is asked at such a wait. If it says no, the request waits beyond the bound
   */
  Request beginRequest(int mostWaiting, BooleanSupplier mayRefuse);

  /**
   * Takes the lock of this thread's session, as one of the requests that wait. Returns false if
   * {@code patiently} does.
   *
   * @param briefly takes it while there is no room to wait, unless its holder is held up
   * @throws LockBusyException if there is no room for long, and its holder stays held up
   */
  boolean awaitSession(BooleanSupplier briefly, BooleanSupplier patiently);

  /** Returns whether that thread's request has been waiting for one lock for half a second. */
  boolean isHeldUp(Thread thread);

  /** Returns whether any request on this node has. Waits for sessions do not count. */
  boolean isAnyHeldUp();

  /** Returns true, and counts a refusal, if there has been no room to wait for a while. */
  boolean refuseIfFull();

  /** Returns whether the agent sees this class's calls, or it is a framework's own. */
  boolean isWatched(String className);

  /** Returns whether this class is a framework's own, whose work a repeat may do again. */
  boolean isFrameworks(String className);

  /** Counts the requests that are waiting for locks now. */
  int waitingRequests();

  /** Counts those that the bound has refused. */
  long refusedRequests();
}
