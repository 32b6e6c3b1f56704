package promises.judge;

import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Identity hashes and final fields. */
record ConstantChecks(Record record, Verdicts verdicts) {
  void check() {
    Map<String, Line> first = new HashMap<>();
    for (Line hash : record.withRestored("hash")) {
      Line known = first.putIfAbsent(hash.word(1), hash);
      if (known == null) {
        continue;
      }
      verdicts.that(
          "hashes",
          known.number(2) == hash.number(2),
          hash.number(3),
          () -> hash + " after " + known);
    }
    for (Line threw : record.all("threw")) {
      if (threw.word(4).startsWith("final-")) {
        verdicts.that("final-fields", false, threw.number(2), "it threw", threw);
      }
    }
    List<Window> outages = Window.scoped(record, "refuse");
    for (Line read : record.all("final")) {
      long start = read.number(3), end = read.number(4);
      verdicts.that("final-fields", read.flag(2), start, "a wrong value", read);
      for (Window outage : outages) {
        long waited = outage.overlap(start, end);
        if (waited < 0 || !outage.concerns(read.node(), record.stripeOf(read.word(1)))) {
          continue;
        }
        waited -= record.stalledFor(read.node(), start, end);
        verdicts.that("final-fields", waited < 2 * SECOND, start, "it waited in " + outage, read);
        verdicts.reach(
            "final fields read over a lease into an outage", start > outage.from() + LEASE);
      }
    }
  }
}
