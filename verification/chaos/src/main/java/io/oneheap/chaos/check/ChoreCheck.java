package io.oneheap.chaos.check;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Chores;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Follows each task of the executor, from the call that scheduled it to its effects. */
record ChoreCheck(History history, Verdicts verdicts) {
  void run() {
    Chores chores = history.heap().chores();
    Set<Long> planned = new HashSet<>(chores.planned());
    Map<Long, Long> runs = chores.runs().stream().collect(groupingBy(identity(), counting()));
    for (Call call : history.calls()) {
      if (call.kind() == Kind.SCHEDULE && call.isAcknowledged()) {
        expect(planned.contains(call.id()), call.id(), "was lost");
      } else if (call.kind() == Kind.SCHEDULE && call.isDenied()) {
        verdicts.expect(
            Promise.TRUTHFUL, !planned.contains(call.id()), () -> call + " took effect");
      } else if (call.kind() == Kind.CANCEL && call.isAcknowledged()) {
        long id = call.seen().get(0).writer();
        expect(id == Call.NOBODY || chores.runsAtCancel().containsKey(id), id, "lost its cancel");
      }
    }
    for (long id : planned) {
      int wanted = chores.runsAtCancel().getOrDefault(id, Chores.runsWanted(id));
      long made = runs.getOrDefault(id, 0L);
      expect(made == wanted, id, "took effect " + made + " times, not " + wanted);
    }
    runs.keySet().forEach(id -> expect(planned.contains(id), id, "ran, though it was dropped"));
    chores.early().forEach(id -> expect(false, id, "began before its time"));
  }

  private void expect(boolean kept, long id, String violation) {
    verdicts.expect(Promise.SCHEDULED, kept, () -> "task " + id + " " + violation);
  }
}
