package promises.judge;

import static promises.judge.Call.NEVER;

import java.util.HashMap;
import java.util.Map;

/**
 * A watch's calls never overlap, and one sees each saved change. It has until the run has twice
 * found every thread served.
 */
record WatchChecks(Record record, Verdicts verdicts) {
  void check() {
    Map<String, Timeline> seen = new HashMap<>();
    Map<String, Line> latest = new HashMap<>();
    for (Line told : record.all("told")) {
      seen.computeIfAbsent(watchOf(told), none -> new Timeline())
          .add(told.number(3), told.number(2));
      Line before = latest.put(watchOf(told), told);
      boolean apart = before == null || before.number(4) <= told.number(3);
      verdicts.that("watched", apart, told.number(3), () -> told + " overlaps " + before);
    }
    Map<Long, Long> aliveUntil = new HashMap<>();
    record.calls.values().forEach(call -> aliveUntil.merge(call.node, call.start, Math::max));
    for (Line watch : record.all("watching")) {
      Timeline calls = seen.getOrDefault(watchOf(watch), new Timeline());
      check(watch, calls, aliveUntil.getOrDefault(watch.node(), 0L));
    }
  }

  private void check(Line watch, Timeline seen, long aliveUntil) {
    for (Call write : record.callsOn(watch.word(1))) {
      Integer place = write.places.get(watch.word(1));
      if (place == null || !write.ok() || write.start < watch.number(2)) {
        continue;
      }
      long due = secondRecoveryAfter(write.end);
      if (due < aliveUntil) {
        verdicts.that("watched", seen.maxBefore(due) >= place, watch + " missed it", write);
      }
    }
  }

  private long secondRecoveryAfter(long time) {
    return record.all("fault").stream()
        .mapToLong(fault -> fault.number(3))
        .filter(recovered -> recovered > time)
        .skip(1)
        .findFirst()
        .orElse(NEVER);
  }

  private static String watchOf(Line line) {
    return line.node() + " " + line.word(1);
  }
}
