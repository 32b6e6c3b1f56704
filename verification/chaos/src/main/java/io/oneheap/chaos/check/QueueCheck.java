package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows each parcel through the queue, and on to the node that keeps it. */
record QueueCheck(Evidence evidence, Verdicts verdicts) {
  private static final Span AT_THE_END = new Span(Clock.NEVER, Clock.NEVER);

  void run() {
    Map<Long, Span> taken = new HashMap<>();
    List<Call> offers = new ArrayList<>();
    int unanswered = 0;
    for (Call call : evidence.history.calls()) {
      if (call.kind() == Kind.OFFER) {
        offers.add(call);
      } else if (call.kind() == Kind.TAKE && call.returned()) {
        cameOut(call.seen().get(0).writer(), call.span(), taken);
      } else if (call.kind() == Kind.TAKE && !call.isDenied()) {
        unanswered++;
      }
      if (call.outcome() == Outcome.COLLECTED || (call.kind() == Kind.OPEN && call.returned())) {
        verdicts.expect(
            Promise.INTACT,
            call.returned() && call.seen().get(0).writer() != Call.NOBODY,
            () -> call + " met an object that was collected, or lacked a part");
      }
    }
    evidence.history.heap().queue().forEach(id -> cameOut(id, AT_THE_END, taken));
    checkArrivals(offers, taken, unanswered);
    checkOrder(offers.stream().filter(offer -> taken.containsKey(offer.id())).toList(), taken);
  }

  private void cameOut(long id, Span when, Map<Long, Span> taken) {
    if (id != Call.NOBODY) {
      Call offer = evidence.sent(Kind.OFFER, id, 0);
      verdicts.expect(
          Promise.QUEUED,
          taken.put(id, when) == null
              && offer != null
              && offer.span().fromMicros() <= when.untilMicros(),
          () -> id + " came out of the queue more often than it had been offered");
    }
  }

  /** A take whose answer never came may have had one parcel. */
  private void checkArrivals(List<Call> offers, Map<Long, Span> taken, int unanswered) {
    int excuses = unanswered;
    for (Call offer : offers) {
      boolean arrived = taken.containsKey(offer.id());
      if (offer.isAcknowledged()) {
        verdicts.expect(Promise.QUEUED, arrived || excuses-- > 0, () -> offer + " never came out");
      } else if (offer.isDenied()) {
        verdicts.expect(Promise.TRUTHFUL, !arrived, () -> offer + " took effect");
      }
    }
  }

  /** No take may end before that of an earlier parcel has begun. */
  private void checkOrder(List<Call> offers, Map<Long, Span> taken) {
    List<Call> byEnd = sorted(offers, Comparator.comparingLong(Call::acknowledgedMicros));
    int earlier = 0;
    long latestTakeMicros = Long.MIN_VALUE;
    for (Call offer : sorted(offers, Comparator.comparingLong(call -> call.span().fromMicros()))) {
      while (earlier < byEnd.size()
          && byEnd.get(earlier).acknowledgedMicros() < offer.span().fromMicros()) {
        Span take = taken.getOrDefault(byEnd.get(earlier++).id(), AT_THE_END);
        latestTakeMicros = Math.max(latestTakeMicros, take.fromMicros());
      }
      verdicts.expect(
          Promise.QUEUED,
          latestTakeMicros <= taken.getOrDefault(offer.id(), AT_THE_END).untilMicros(),
          () -> offer + " overtook an earlier parcel");
    }
  }

  private static List<Call> sorted(List<Call> calls, Comparator<Call> order) {
    return calls.stream().sorted(order).toList();
  }
}
