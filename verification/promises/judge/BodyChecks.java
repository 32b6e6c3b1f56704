package promises.judge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** The box office's bodies, and the crowd. {@link Ledgers} judges their effects. */
record BodyChecks(Record record, Verdicts verdicts) {
  /** The least number of a lock's calls that its stripe passes on to the holder at once. */
  private static final int WINDOW = 128;

  void check() {
    Map<Long, Integer> printedByCaller = new HashMap<>(), printed = new HashMap<>();
    Set<Long> printedLater = new HashSet<>();
    for (Line line : record.all("printed")) {
      Call call = record.calls.get(line.number(1));
      if (line.flag(2)) {
        printedLater.add(call.id);
      }
      printed.merge(call.id, 1, Integer::sum);
      printedByCaller.merge(call.id, line.node() == call.node ? 1 : 0, Integer::sum);
    }
    for (Line body : record.all("body")) {
      Call call = record.calls.get(body.number(1));
      int lines = printedByCaller.getOrDefault(call.id, 0);
      verdicts.that("printed", lines == 1, "its caller printed " + lines + " lines", call);
      count(call, body, printedLater.contains(call.id));
    }
    for (Call call : record.calls.values()) {
      if (call.failed() && call.answer.word(4).equals("busy")) {
        checkBusy(call, printed.containsKey(call.id));
      }
    }
    countCrowd();
  }

  private void checkBusy(Call call, boolean printed) {
    long late = call.answer.number(5);
    verdicts.that("busy", call.places.isEmpty() && !printed, "its body ran", call);
    verdicts.that("busy", late >= 0, "its limit had not passed", call);
    verdicts.reach("timed bodies that found their lock busy", true);
    verdicts.reach("timed bodies that found their lock busy, over 1 s late", late > Record.SECOND);
    verdicts.reach("timed bodies that found their lock busy, inside a booking's", call.after != 0);
  }

  private void count(Call call, Line body, boolean shipped) {
    String bodies = "atomic bodies that logged, shipped";
    verdicts.reach("atomic bodies that logged, in place", !shipped);
    verdicts.reach(bodies + " with a service's final fields", shipped);
    verdicts.reach(bodies + " and saved with a task", shipped && call.ok() && body.flag(2));
    verdicts.reach(bodies + " with a time limit", shipped && body.flag(3));
    verdicts.reach(
        bodies + " and saved with a map's writes",
        shipped && call.ok() && call.keys.contains("train0"));
    verdicts.reach(bodies + " and undone", shipped && call.failed());
    verdicts.reach(bodies + " inside a booking's lock", shipped && call.after != 0);
  }

  private void countCrowd() {
    PriorityQueue<Long> ends = new PriorityQueue<>();
    record.callsOn("crowded0").stream()
        .filter(call -> call.ok() && call.kind.equals("delegated"))
        .sorted(Comparator.comparingLong(call -> call.start))
        .forEach(
            call -> {
              while (!ends.isEmpty() && ends.peek() < call.start) {
                ends.remove();
              }
              verdicts.reach(
                  "delegated calls that began behind a full window", ends.size() >= WINDOW);
              ends.add(call.end);
            });
  }
}
