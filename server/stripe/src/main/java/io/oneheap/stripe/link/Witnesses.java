package io.oneheap.stripe.link;

import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.Progress;
import io.oneheap.stripe.settings.KnownStripes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the other stripes last told this server that they have seen its stripe save. If its data
 * lacks any of that, the stripe runs on older directories. A stripe that says nothing holds up only
 * a server that has just started.
 */
public final class Witnesses {
  /** Long enough for a running active to give up a dead connection, and dial again. */
  private static final long AWAITED_NANOS = 3_000_000_000L;

  private final Map<Long, Progress> seenById = new HashMap<>();
  private long ageNanos;

  public void heard(Hello caller) {
    seenById.put(caller.stripeId(), caller.progress());
  }

  public void tick(long elapsedNanos) {
    ageNanos = Math.min(AWAITED_NANOS, ageNanos + elapsedNanos);
  }

  public boolean areAwaited() {
    return ageNanos < AWAITED_NANOS;
  }

  public void stopAwaiting() {
    ageNanos = AWAITED_NANOS;
  }

  /** Returns whether so many other stripes have called, or have had the time to. */
  public boolean haveHadTheirSay(KnownStripes stripes, int others) {
    return !areAwaited() || count(stripes, seen -> true) == others;
  }

  /** Returns how many of the heap's other stripes have seen progress that passes a test. */
  public int count(KnownStripes stripes, Predicate<Progress> test) {
    int count = 0;
    for (Map.Entry<Long, Progress> seen : seenById.entrySet()) {
      if (stripes.list().areSiblings(stripes.ownId(), seen.getKey())
          && test.test(seen.getValue())) {
        count++;
      }
    }
    return count;
  }
}
