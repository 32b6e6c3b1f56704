package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Fault;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Span;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Checks that calls fail only when a fault gives them cause, and stop when it must stop them. */
record FaultCheck(History history, Verdicts verdicts) {
  void run() {
    for (Call call : history.calls()) {
      if (call.kind() == Kind.WAIT && call.returned()) {
        checkWake(call);
      }
      boolean metFault = false;
      boolean excused = call.kind() == Kind.INCREMENT && call.outcome() == Outcome.REFUSED;
      for (Fault fault : history.faults()) {
        if (fault.span().overlaps(call.span())) {
          metFault = true;
          if (fault.endangered().contains(call.node())) {
            excused |= excuses(fault, call);
            checkRefusal(fault, call);
          }
        }
      }
      if (metFault || call.outcome().isException()) {
        verdicts.expect(
            Promise.QUIET,
            excused || !call.outcome().isException(),
            () -> call + " has no fault to explain it");
      }
    }
  }

  private void checkWake(Call wait) {
    long micros = wait.span().untilMicros() - wait.span().fromMicros();
    verdicts.expect(
        Promise.WOKEN,
        micros < TimeUnit.MICROSECONDS.convert(Kind.WAIT_LIMIT),
        () -> wait + " slept through its signal");
  }

  private boolean excuses(Fault fault, Call call) {
    long sinceMicros = Math.min(fault.span().fromMicros(), call.span().fromMicros());
    long waitedMicros = call.span().untilMicros() - sinceMicros;
    return switch (call.outcome()) {
      case LEASE_EXPIRED, REFUSED -> true;
      case UNAVAILABLE, OUTCOME_UNKNOWN ->
          waitedMicros >= TimeUnit.MICROSECONDS.convert(history.timeout());
      case RETURNED, UNFINISHED, ABANDONED, OVERFLOWED, COLLECTED, UNEXPECTED -> false;
    };
  }

  private void checkRefusal(Fault fault, Call call) {
    Span blackout = fault.blackout();
    long beganMicros = call.span().fromMicros();
    if (blackout.equals(Span.NONE) || !blackout.overlaps(call.span())) {
      return;
    }
    boolean saved =
        meets(fault, history.layout().stripesWrittenBy(call))
            && beganMicros >= blackout.fromMicros()
            && call.acknowledgedMicros() < blackout.untilMicros();
    boolean servedPastLease =
        meets(fault, history.layout().stripesReadBy(call))
            && beganMicros >= blackout.fromMicros() + Checker.LEASE_MICROS
            && call.returned()
            && !ranOut(call)
            && call.span().untilMicros() < blackout.untilMicros();
    verdicts.expect(
        Promise.REFUSING,
        !saved && !servedPastLease,
        () -> call + " was served during " + blackout + " us: " + fault.description());
  }

  /** A timed poll says "nothing" at its limit once its stripe is silent, and has read nothing. */
  private static boolean ranOut(Call call) {
    return call.kind() == Kind.TAKE
        && call.seen().get(0).writer() == Call.NOBODY
        && call.span().untilMicros() - call.span().fromMicros()
            >= TimeUnit.MICROSECONDS.convert(Kind.QUEUE_LIMIT);
  }

  /** Returns whether a call that used these stripes certainly needed one that was blacked out. */
  private static boolean meets(Fault fault, Stream<Integer> stripes) {
    return fault.spared().isEmpty() || stripes.anyMatch(stripe -> !fault.spared().contains(stripe));
  }
}
