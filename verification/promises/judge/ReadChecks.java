package promises.judge;

import static promises.judge.Record.LEASE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import promises.judge.Ledgers.Ledger;

/** Reads of one cell. */
record ReadChecks(Record record, Verdicts verdicts, Ledgers ledgers, Holds holds) {
  void check() {
    List<Window> outages =
        Window.scoped(record, "refuse").stream().filter(w -> w.node() == Window.ALL).toList();
    for (Line read : record.all("read")) {
      check(read, outages);
    }
    for (Line saw : record.all("saw")) {
      verdicts.that(
          saw.word(1), saw.number(4) >= saw.number(3), saw.number(5), "it went back", saw);
    }
    checkGates();
  }

  private void check(Line read, List<Window> outages) {
    String key = read.word(2);
    Ledger ledger = ledgers.of(key);
    boolean unlocked = read.word(1).equals("unlocked");
    long last = read.number(4), start = read.number(5), end = read.number(6);
    int count = unlocked ? placeOf(last, key) : (int) read.number(3);
    boolean real =
        count >= 0
            && count <= ledger.ids.length
            && ledger.begun[count] <= end
            && (count == 0 || last == -1 || ledger.ids[count - 1] == last);
    verdicts.that("clean", real, start, "it read a write that was never saved", read);
    if (!real) {
      return;
    }
    if (!unlocked) {
      long known = ledger.seen.maxBefore(start);
      verdicts.that(
          "fresh",
          count >= known,
          start,
          () -> "stale, since " + known + " had been seen: " + read);
      verdicts.that("whole", read.flag(9), start, "fields disagree under a lock", read);
      return;
    }
    long age = start - ledger.restAcknowledged[count];
    verdicts.that("recent", age <= LEASE, start, () -> age / 1000 + " ms out of date: " + read);
    for (Window outage : outages) {
      if (!outage.surrounds(start, end) || outage.stripe() != record.stripeOf(key)) {
        continue;
      }
      verdicts.that(
          "never-stale-in-outage",
          age <= 0,
          start,
          () ->
              age / 1000
                  + " ms out of date, "
                  + (start - outage.from()) / 1000
                  + " ms into the outage: "
                  + read);
    }
  }

  private int placeOf(long id, String key) {
    Call call = record.calls.get(id);
    return id == 0 ? 0 : call == null ? -1 : call.places.getOrDefault(key, -1);
  }

  /** A lock's holder sees all that its earlier holders saw, unless both only read. */
  private void checkGates() {
    Map<String, Timeline> seen = new HashMap<>();
    for (Line pass : record.all("gate")) {
      seenAt(seen, pass, pass.flag(2)).add(pass.number(6), pass.number(4));
      holds.add(pass.word(1), pass, pass.number(5), pass.number(6), !pass.flag(2), 0);
    }
    for (Line pass : record.all("gate")) {
      long entered = pass.number(5), byWriters = seenAt(seen, pass, false).maxBefore(entered);
      long least =
          pass.flag(2)
              ? byWriters
              : Math.max(byWriters, seenAt(seen, pass, true).maxBefore(entered));
      verdicts.that(
          "ordered",
          pass.number(4) >= least,
          entered,
          () -> "an earlier holder saw " + least + ": " + pass);
    }
  }

  private static Timeline seenAt(Map<String, Timeline> seen, Line pass, boolean readers) {
    return seen.computeIfAbsent(pass.word(1) + pass.word(3) + readers, none -> new Timeline());
  }
}
