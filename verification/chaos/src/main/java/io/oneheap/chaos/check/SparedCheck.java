package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Fault;
import io.oneheap.chaos.history.Layout;
import io.oneheap.chaos.history.Span;
import java.util.List;

/** Checks that the threads which need only a stripe that a blackout spared went on through it. */
record SparedCheck(Evidence evidence, Verdicts verdicts) {
  void run() {
    Layout layout = evidence.history.layout();
    for (List<Call> thread : evidence.threads()) {
      Call first = thread.get(0);
      for (Fault fault : evidence.history.faults()) {
        if (layout.isAtTill(first)
            && layout.stripesWrittenBy(first).anyMatch(fault.spared()::contains)
            && fault.endangered().contains(first.node())) {
          check(thread, fault);
        }
      }
    }
  }

  /** It must save a change once the leases of the other stripes have lapsed, and never fail. */
  private void check(List<Call> thread, Fault fault) {
    Span blackout = fault.blackout();
    long lapsedMicros = blackout.fromMicros() + Checker.LEASE_MICROS;
    verdicts.expect(
        Promise.SPARED,
        thread.stream()
            .anyMatch(
                call ->
                    call.span().fromMicros() >= lapsedMicros
                        && call.acknowledgedMicros() < blackout.untilMicros()),
        () ->
            "thread %d saved nothing late in %s us: %s"
                .formatted(thread.get(0).thread(), blackout, fault.description()));
    for (Call call : thread) {
      if (call.span().overlaps(fault.span())) {
        verdicts.expect(
            Promise.SPARED,
            !call.outcome().isException(),
            () -> call + " needed no stripe that was harmed by: " + fault.description());
      }
    }
  }
}
