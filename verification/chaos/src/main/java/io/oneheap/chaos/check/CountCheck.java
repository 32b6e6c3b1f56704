package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that each increment under the wrong lock was either counted or refused. */
record CountCheck(Evidence evidence, Verdicts verdicts) {
  void run() {
    List<Call> increments =
        evidence.history.calls().stream().filter(call -> call.kind() == Kind.INCREMENT).toList();
    long count = evidence.history.heap().count();
    Map<Long, Call> byResult = new HashMap<>();
    for (Call call : increments) {
      if (call.isAcknowledged()) {
        long result = call.seen().get(0).writer();
        Call rival = byResult.put(result, call);
        verdicts.expect(
            Promise.COUNTED,
            rival == null && result <= count,
            () -> call + " was lost, to " + (rival == null ? "the final count " + count : rival));
      }
    }
    if (!increments.isEmpty()) {
      long possible = increments.stream().filter(call -> !call.isDenied()).count();
      verdicts.expect(
          Promise.TRUTHFUL,
          count <= possible,
          () -> "the count is " + count + ", but all increments except " + possible + " failed");
    }
  }
}
