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
  /** A timed call throws after 3 s of silence, which begins a little before the fault. */
  private static final long SILENCE_MICROS = 2_000_000;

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
    long timeoutMicros = TimeUnit.MICROSECONDS.convert(history.timeout());
    boolean isTimed = call.kind() == Kind.TAKE || call.kind() == Kind.OFFER;
    return switch (call.outcome()) {
      case LEASE_EXPIRED, REFUSED -> true;
      case UNAVAILABLE -> waitedMicros >= (isTimed ? SILENCE_MICROS : timeoutMicros);
      case OUTCOME_UNKNOWN -> waitedMicros >= timeoutMicros;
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
            && call.span().untilMicros() < blackout.untilMicros();
    verdicts.expect(
        Promise.REFUSING,
        !saved && !servedPastLease,
        () -> call + " was served during " + blackout + " us: " + fault.description());
  }

  /** Returns whether a call that used these stripes certainly needed one that was blacked out. */
  private static boolean meets(Fault fault, Stream<Integer> stripes) {
    return fault.spared().isEmpty() || stripes.anyMatch(stripe -> !fault.spared().contains(stripe));
  }
}
