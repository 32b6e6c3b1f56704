package io.oneheap.node.engine.link;

import io.oneheap.node.object.Waiter;
import java.util.LinkedHashMap;
import java.util.Map;

/** Asks one stripe to bring its stream up to a stamp, and wakes the threads that wait for that. */
public final class StampWaits {
  private final StripeLink link;
  private final Timeline timeline;
  private final Map<Waiter, Long> waiting = new LinkedHashMap<>();
  private long asked;
  private long waits;

  StampWaits(StripeLink link, Timeline timeline) {
    this.link = link;
    this.timeline = timeline;
  }

  /** Returns how often a thread has had to wait. */
  public long count() {
    return waits;
  }

  /** Returns whether the stream has reached a stamp. If not, the waiter is woken when it has. */
  public boolean hasReached(long stamp, Waiter waiter) {
    if (stamp <= timeline.through()) {
      return true;
    }
    ask(stamp);
    waits += waiting.put(waiter, stamp) == null ? 1 : 0;
    return false;
  }

  /** Asks for a stamp that a thread will soon need, unless the stripe is sure to tell it. */
  public void ask(long stamp) {
    if (stamp > asked && stamp > timeline.through()) {
      asked = stamp;
      askAgain();
    }
  }

  /** Repeats the request, which died with its connection. */
  void askAgain() {
    if (asked > timeline.through()) {
      link.send(stripe -> stripe.reach(asked));
    }
  }

  /** Hears that the stream has advanced. */
  public void advanced() {
    if (!waiting.isEmpty()) {
      waiting.entrySet().removeIf(wait -> wakeIfDue(wait.getKey(), wait.getValue()));
    }
  }

  private boolean wakeIfDue(Waiter waiter, long stamp) {
    boolean due = stamp <= timeline.through();
    if (due) {
      waiter.wake();
    }
    return due;
  }
}
