package io.oneheap.spring.session;

import io.oneheap.RequestHooks.Request;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request's place among those that may wait for locks, and whether its client may be told to ask
 * again. What other threads than the dispatcher note does not count.
 */
final class Place {
  private record Dispatch(
      Thread thread, WaitingRoom room, HttpServletRequest asked, Request work) {}

  private volatile @Nullable Dispatch latest;

  /** Only the dispatcher uses these. */
  private boolean isEnding;

  /** Set once the request has waited beyond the bound. */
  private @Nullable Runnable leaveOverflow;

  void beginDispatch(WaitingRoom room, HttpServletRequest asked) {
    isEnding = false;
    boolean hasHadEffect = FirstFilters.haveHadEffect(asked);
    Request work = room.enter(this::mayRefuse);
    latest = new Dispatch(Thread.currentThread(), room, asked, work);
    if (hasHadEffect || asked.getDispatcherType() != DispatcherType.REQUEST) {
      work.noteWorkSetOff(); // An earlier dispatch, or its task, may have done anything.
    }
  }

  /** The starter's last save must not be refused. */
  void endDispatch() {
    Dispatch own = own();
    if (own != null) {
      own.work.end();
      isEnding = true;
    }
    if (leaveOverflow != null) {
      leaveOverflow.run();
      leaveOverflow = null;
    }
  }

  /** The thread returns to the container, and may next serve another request. */
  void leaveThread() {
    if (own() != null) {
      latest = null;
    }
  }

  private @Nullable Dispatch own() {
    Dispatch known = latest;
    return known != null && Thread.currentThread().equals(known.thread) ? known : null;
  }

  /**
   * Decides on every 503 that follows the start of a dispatch. Asking again repeats nothing if the
   * agent has watched all of the application's code that has run, and has seen no effect.
   *
   * @param refusal shows by its stack how far the request had come
   */
  boolean isRepeatable(Throwable refusal) {
    Dispatch own = own();
    return own != null
        && !own.work.hasHadEffect()
        && own.room.code().wasAllWatched(own.asked, refusal);
  }

  /** The same, for a refusal that this thread is about to throw. */
  boolean isRepeatable() {
    return isRepeatable(new Throwable());
  }

  private boolean mayRefuse() {
    boolean may = isRepeatable();
    Dispatch own = own();
    if (!may && own != null && leaveOverflow == null) {
      leaveOverflow = own.room.overflow(own.asked);
    }
    return may;
  }

  /** A refusal keeps cookies, and a page's may tell of what that page has yet to do. */
  void noteCookie() {
    Dispatch own = own();
    if (own == null || own.work.hasHadEffect()) {
      return;
    } else if (isInServlet()) {
      own.work.noteWorkSetOff();
    } else {
      own.work.noteCookie();
    }
  }

  private static boolean isInServlet() {
    String servlet = HttpServlet.class.getName();
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(servlet)));
  }

  void noteTask() {
    Dispatch own = own();
    if (own != null) {
      own.work.noteWorkSetOff();
    }
  }

  /** Looks for the session, or begins one. */
  <T extends @Nullable Object> T aside(Supplier<T> work) {
    Dispatch own = own();
    return own == null || isEnding ? work.get() : own.work.aside(work);
  }
}
