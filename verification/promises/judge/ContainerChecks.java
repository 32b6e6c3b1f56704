package promises.judge;

import static promises.judge.Call.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Concurrent maps and queues. Every value is the id of the call that put it in. */
final class ContainerChecks {
  private final Record record;
  private final Verdicts verdicts;

  ContainerChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
  }

  void check() {
    Map<Long, Call> takers = new HashMap<>();
    for (int i = 0; i < 4; i++) {
      checkOnce("entries", "entry" + i, takers);
    }
    for (int i = 0; i < 2; i++) {
      checkOrder("queue" + i, checkOnce("queued", "queue" + i, takers), takers);
    }
    for (Line got : record.all("got")) {
      Call put = record.calls.get(got.number(2)), taker = takers.get(got.number(2));
      boolean present =
          put != null && !put.failed() && (taker == null || taker.end >= got.number(3));
      verdicts.that("entries", present, got.number(3), "a value that was gone or unsaved", got);
    }
    checkScans();
    for (int stripe = 0; stripe < record.stripes; stripe++) {
      checkStocked(stripe);
    }
    checkClears();
  }

  private static boolean isEmpty(Call poll) {
    return poll.failed() && poll.answer.word(4).equals("empty");
  }

  private void checkStocked(int stripe) {
    List<Window> outages = Window.scoped(record, "refuse");
    for (Call poll : record.callsOn("stocked" + stripe)) {
      if (poll.answer == null) {
        continue;
      }
      verdicts.that("polled", !isEmpty(poll), "the queue is never empty", poll);
      verdicts.reach(
          "timed polls under a lock of another stripe that was away",
          outages.stream()
              .anyMatch(
                  w ->
                      w.concerns(poll.node, (stripe + 1) % record.stripes)
                          && w.overlap(poll.start, poll.end) >= 0));
    }
  }

  /** Once a clear has returned, the cache gives no version from before it. */
  private void checkClears() {
    Timeline cleared = new Timeline();
    for (Line clear : record.all("cleared")) {
      cleared.add(clear.number(3), clear.number(1));
    }
    for (Line read : record.all("cached")) {
      long least = cleared.maxBefore(read.number(2));
      verdicts.that(
          "cleared", read.number(1) >= least, read.number(2), "cleared at version " + least, read);
    }
    for (Line load : record.all("loaded")) {
      verdicts.reach(
          "loads that a clear overtook", cleared.maxBefore(load.number(3)) > load.number(1));
    }
  }

  /** What goes in comes out once. Returns what came out. */
  private Set<Long> checkOnce(String check, String key, Map<Long, Call> takers) {
    Set<Long> out = new HashSet<>();
    BiConsumer<Long, Object> cameOut =
        (value, evidence) -> {
          Call put = record.calls.get(value);
          boolean once = out.add(value) && put != null && !put.failed() && put.key().equals(key);
          verdicts.that(
              check,
              once,
              put == null ? 0 : put.start,
              value + " came out twice, or never went in",
              evidence);
        };
    List<Call> unsure = new ArrayList<>();
    for (Call call : record.callsOn(key)) {
      if (call.kind.equals("offer") || call.failed()) {
        continue;
      }
      if (!call.ok()) {
        unsure.add(call);
      }
      if (!call.ok() || call.result() == 0) {
        continue;
      }
      cameOut.accept(call.result(), call);
      takers.put(call.result(), call);
    }
    for (Line left : record.all("left")) {
      if (left.word(1).equals(key)) {
        cameOut.accept(left.number(2), left);
      }
    }
    List<Call> lost =
        record.callsOn(key).stream()
            .filter(call -> call.ok() && call.kind.matches("put|offer") && !out.contains(call.id))
            .toList();
    verdicts.that(
        check,
        lost.size() <= unsure.size(),
        0,
        "lost, with " + unsure.size() + " takers unknown",
        lost);
    return out;
  }

  private void checkOrder(String queue, Set<Long> out, Map<Long, Call> takers) {
    Timeline staysUntil =
        new Timeline(); // For each item, from when it was in, the earliest that it left.
    for (Call call : record.callsOn(queue)) {
      if (call.ok() && out.contains(call.id)) {
        staysUntil.add(call.end, takers.containsKey(call.id) ? takers.get(call.id).start : NEVER);
      }
    }
    for (Call call : record.callsOn(queue)) {
      Call taker = takers.get(call.id);
      if (taker != null) {
        verdicts.that(
            "queued",
            staysUntil.maxBefore(call.start) <= taker.end,
            "it overtook an earlier item",
            call);
      } else if (isEmpty(call)) {
        verdicts.that(
            "queued",
            staysUntil.maxBefore(call.start) <= call.end,
            "the queue was never empty",
            call);
      }
    }
  }

  /** A scan or size has every member that was there throughout, and none that never was. */
  private void checkScans() {
    Timeline maybeJoined = new Timeline(), left = new Timeline();
    List<Call> joins = new ArrayList<>();
    for (Call call : record.callsOn("members")) {
      boolean join = call.kind.equals("join");
      if (join && !call.failed()) {
        maybeJoined.add(call.start, 0);
      }
      if (!call.ok()) {
        continue;
      }
      if (join) {
        joins.add(call);
      } else {
        left.add(call.end, 0);
      }
      if (!join) {
        verdicts.that("entries", call.result() == call.after, "the member was gone", call);
      }
    }
    joins.sort(Comparator.comparingLong(call -> call.end));
    List<Line> looks = new ArrayList<>(record.all("scan"));
    looks.addAll(record.all("size"));
    looks.sort(Comparator.comparingLong(ContainerChecks::startOf));
    List<Call> present = new ArrayList<>();
    int next = 0;
    for (Line look : looks) {
      boolean size = look.word(0).equals("size");
      long start = startOf(look), end = look.number(size ? 3 : 2);
      while (next < joins.size() && joins.get(next).end < start) {
        present.add(joins.get(next++));
      }
      present.removeIf(join -> mayHaveLeft(join, start));
      List<Long> certain =
          present.stream().filter(join -> !mayHaveLeft(join, end)).map(join -> join.id).toList();
      if (size) {
        long most = maybeJoined.countBefore(end) - left.countBefore(start);
        verdicts.that(
            "scans",
            certain.size() <= look.number(1) && look.number(1) <= most,
            start,
            "not in " + certain.size() + ".." + most,
            look);
      } else {
        checkScan(look, certain, start, end);
      }
    }
  }

  private void checkScan(Line scan, List<Long> certain, long start, long end) {
    Set<Long> found = new HashSet<>();
    List<String> flaws = new ArrayList<>();
    for (long member : scan.numbersFrom(3)) {
      Call join = record.calls.get(member);
      if (!found.add(member)) {
        flaws.add("twice " + member);
      }
      if (join == null || join.failed() || join.start > end) {
        flaws.add("never put " + member);
      } else if (join.followers.stream().anyMatch(leave -> leave.acknowledged() < start)) {
        flaws.add("removed " + member);
      }
    }
    for (long member : certain) {
      if (!found.contains(member)) {
        flaws.add("lacks " + member);
      }
    }
    verdicts.that("scans", flaws.isEmpty(), start, () -> flaws + ": " + scan);
  }

  private static boolean mayHaveLeft(Call join, long time) {
    return join.followers.stream().anyMatch(leave -> !leave.failed() && leave.start <= time);
  }

  private static long startOf(Line look) {
    return look.number(look.word(0).equals("size") ? 2 : 1);
  }
}
