package io.oneheap.chaos.check;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Chores;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import java.util.HashSet;
import java.util.List;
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
    checkCancelsWereMade(chores);
  }

  /** A call with no outcome or sighting, as when its node died, may have cancelled any one task. */
  private void checkCancelsWereMade(Chores chores) {
    List<Call> cancels =
        history.calls().stream()
            .filter(call -> call.kind() == Kind.CANCEL && !call.isDenied())
            .toList();
    Set<Long> unexplained = new HashSet<>(chores.runsAtCancel().keySet());
    cancels.forEach(call -> call.seen().forEach(seen -> unexplained.remove(seen.writer())));
    verdicts.expect(
        Promise.TRUTHFUL,
        unexplained.size() <= cancels.stream().filter(call -> call.seen().isEmpty()).count(),
        () -> "a refused cancel took effect on one of the tasks " + unexplained);
  }

  private void expect(boolean kept, long id, String violation) {
    verdicts.expect(Promise.SCHEDULED, kept, () -> "task " + id + " " + violation);
  }
}
