package promises.judge;

import static promises.judge.Call.NEVER;
import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A watch's calls never overlap, and one sees each saved change. It has until every stripe has
 * served its node for a lease, or the run has twice found every thread served.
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
    Map<Long, NavigableSet<Long>> served = new HashMap<>();
    for (Line watch : record.all("watching")) {
      Timeline calls = seen.getOrDefault(watchOf(watch), new Timeline());
      check(
          watch,
          calls,
          served.computeIfAbsent(watch.node(), this::servedSeconds),
          aliveUntil.getOrDefault(watch.node(), 0L));
    }
  }

  private void check(Line watch, Timeline seen, NavigableSet<Long> served, long aliveUntil) {
    for (Call write : record.callsOn(watch.word(1))) {
      Integer place = write.places.get(watch.word(1));
      if (place == null || !write.ok() || write.start < watch.number(2)) {
        continue;
      }
      long due = Math.min(servedForALease(served, write.end), secondRecoveryAfter(write.end));
      if (due < aliveUntil) {
        verdicts.that("watched", seen.maxBefore(due) >= place, watch + " missed it", write);
      }
    }
  }

  /** The seconds in which the node saved on every stripe, and no absent node can hold up a read. */
  private NavigableSet<Long> servedSeconds(long node) {
    NavigableSet<Long> seconds = secondsWithASave(node, 0);
    for (int stripe = 1; stripe < record.stripes; stripe++) {
      seconds.retainAll(secondsWithASave(node, stripe));
    }
    for (Window away : Window.away(record)) {
      seconds.subSet(away.from() / SECOND, (away.to() + LEASE) / SECOND + 1).clear();
    }
    return seconds;
  }

  private NavigableSet<Long> secondsWithASave(long node, int stripe) {
    return record.callsOn("solo" + stripe + "." + node % 10).stream()
        .filter(call -> call.node == node && call.start / SECOND == call.acknowledged() / SECOND)
        .map(call -> call.start / SECOND)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static long servedForALease(NavigableSet<Long> served, long from) {
    return served.tailSet(from / SECOND, false).stream()
        .skip(LEASE / SECOND - 1)
        .map(second -> (second + 1) * SECOND)
        .findFirst()
        .orElse(NEVER);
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
