package promises.judge;

import static promises.judge.Call.NEVER;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Things that only count: atomics and their kin, sheets, new objects, and the wrong-lock tally. */
final class CounterChecks {
  private static final class Counter {
    final Timeline added = new Timeline(), maybeAdded = new Timeline(), seen = new Timeline();
    final Timeline taken = new Timeline(), maybeTaken = new Timeline();
    final Set<Long> given = new HashSet<>();
  }

  private final Map<String, Counter> counters = new HashMap<>();
  private final Verdicts verdicts;

  CounterChecks(Record record, Verdicts verdicts, Holds holds) {
    this.verdicts = verdicts;
    List<Call> calls =
        record.calls.values().stream()
            .filter(call -> List.of("add", "use", "subtract").contains(call.kind))
            .toList();
    for (Call call : calls) {
      Counter counter = counter(call.key());
      boolean adds = !call.kind.equals("subtract");
      if (!call.failed()) {
        (adds ? counter.maybeAdded : counter.maybeTaken).add(call.start, 0);
      }
      verdicts.reach(
          "refused counts in a purse",
          call.failed()
              && call.key().matches("tally\\d+")
              && call.answer.word(4).equals("refused"));
      if (!call.ok()) {
        continue;
      }
      (adds ? counter.added : counter.taken).add(call.end, 0);
      counter.seen.add(call.end, call.result());
      Line answer = call.answer;
      if (call.kind.equals("use")) {
        holds.add(call.key(), answer, answer.number(5), answer.number(6), true, answer.number(7));
      }
    }
    for (Line read : record.all("count")) {
      counter(read.word(1)).seen.add(read.number(4), read.number(2));
    }
    for (Line read : record.all("count")) {
      between(
          checkFor(read.word(1)),
          read.word(1),
          read.number(2),
          read.number(3),
          read.number(4),
          read);
    }
    Set<String> missing = new HashSet<>(counters.keySet());
    missing.removeIf(name -> !name.startsWith("tally"));
    for (Line total : record.all("total")) {
      between(checkFor(total.word(1)), total.word(1), total.number(2), NEVER, NEVER, total);
      missing.remove(total.word(1));
    }
    for (String purse : missing) {
      between("counted", purse, 0, NEVER, NEVER, "the final heap lacks it");
    }
    for (Call call : calls) {
      if (call.ok()) {
        checkResult(call);
      }
    }
  }

  private void checkResult(Call call) {
    Counter counter = counter(call.key());
    String check = checkFor(call.key());
    if (call.kind.equals("subtract")) {
      boolean existed =
          counter.maybeAdded.countBefore(call.end) > counter.taken.countBefore(call.end);
      verdicts.that(check, existed, "a permit from nowhere", call);
    } else if (call.result() != 0) {
      between(check, call.key(), call.result() - 1, call.start, call.end, call);
      verdicts.that(check, counter.given.add(call.result()), "two calls got this count", call);
    }
  }

  /** The value must be one that the counter could have had between these times. */
  void between(String check, String name, long value, long start, long end, Object evidence) {
    Counter counter = counter(name);
    long seen = name.equals("permits") ? 0 : counter.seen.maxBefore(start);
    long low =
        Math.max(seen, counter.added.countBefore(start) - counter.maybeTaken.countBefore(end));
    long high = counter.maybeAdded.countBefore(end) - counter.taken.countBefore(start);
    verdicts.that(
        check,
        low <= value && value <= high,
        start,
        () -> name + " is " + value + ", and not in " + low + ".." + high + ": " + evidence);
  }

  private Counter counter(String name) {
    return counters.computeIfAbsent(name, none -> new Counter());
  }

  private static String checkFor(String name) {
    if (name.startsWith("ticket")) {
      return "new-objects";
    }
    if (name.equals("cached")) {
      return "cached";
    }
    return name.startsWith("sheet") ? "fresh" : name.startsWith("tally") ? "counted" : "counters";
  }
}
