package promises.judge;

import static promises.judge.Record.LEASE;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import promises.judge.Ledgers.Ledger;

/** Reads of many cells as one moment: calls, renderings, snapshots and backups. */
record MomentChecks(Record record, Verdicts verdicts, Ledgers ledgers, CounterChecks counters) {
  /** What is wrong with a cut. Each is null if nothing is. */
  private static final class Flaws {
    String damaged, torn, stale, old, outOfOrder, neverExisted;
  }

  void check() {
    record.all("cut").forEach(this::checkCut);
    List<String> restored = record.all("restored").stream().map(line -> line.word(1)).toList();
    Stream.concat(record.all("backup").stream(), record.all("followed").stream())
        .filter(backup -> restored.contains(backup.word(1)))
        .forEach(this::checkBackup);
  }

  private void checkCut(Line line) {
    Map<String, Integer> cut = new LinkedHashMap<>();
    for (String cell : line.word(4).split(",")) {
      cut.put(cell.split(":")[0], Integer.parseInt(cell.split(":")[1]));
    }
    boolean rendering = line.word(1).equals("rendering");
    long start = rendering ? lastStart(line) : line.number(2);
    long end = line.number(3);
    Flaws flaws = inspect(cut, start, end);
    if (line.word(4).contains("false")) {
      flaws.damaged = "a cell disagrees with itself";
    }
    if (line.word(1).startsWith("snapshot")) {
      expectNone(
          "snapshot", line, start, flaws.damaged, flaws.torn, flaws.stale, flaws.neverExisted);
      return;
    }
    if (rendering && flaws.damaged == null) {
      judgeSplit(cut, start, end, flaws);
    }
    boolean overlaid = line.word(1).endsWith("locked"); // Unsaved batches may lie over its moment.
    expectNone(
        "moment", line, start, flaws.damaged, flaws.torn, overlaid ? null : flaws.outOfOrder);
    if (!overlaid) {
      expectNone("moment-existed", line, start, flaws.neverExisted);
    }
    expectNone("recent", line, start, flaws.old);
    if (rendering) {
      expectNone("fresh-in-rendering", line, start, flaws.stale);
    }
  }

  /**
   * The load's renderings take each cell's lock, so they may show several moments, but only as one
   * JVM could. No other cut takes its cells' locks.
   */
  private void judgeSplit(Map<String, Integer> cut, long start, long end, Flaws flaws) {
    String impossible = new OneJvm(record, ledgers).whyNot(cut, start, end);
    boolean passes = impossible == null && (flaws.torn != null || flaws.neverExisted != null);
    String cells = "renderings from " + cut.keySet().iterator().next() + " on";
    verdicts.reach(cells, true);
    verdicts.reach(cells + " that passed with several moments, as in one JVM", passes);
    verdicts.reach(cells + " that passed with part of a batch", passes && flaws.torn != null);
    flaws.torn = impossible == null ? null : "no JVM prints this, since " + impossible;
    if (passes) {
      flaws.outOfOrder = flaws.neverExisted = null;
    }
  }

  private void checkBackup(Line backup) {
    String check = backup.word(0);
    long start = backup.number(2), end = backup.number(3);
    Map<String, Integer> cut = new HashMap<>();
    for (String[] words : record.files.get("restored" + backup.word(1))) {
      Line line = new Line(0, words);
      switch (line.word(0)) {
        case "total" -> counters.between(check, line.word(1), line.number(2), start, end, backup);
        case "holds" -> verdicts.that(check, line.flag(2), start, "in " + backup, line);
        case "ledger" -> {
          Ledger ledger = ledgers.of(line.word(1));
          long[] ids = line.numbersFrom(4);
          cut.put(line.word(1), ids.length);
          boolean prefix =
              line.flag(2) && Arrays.equals(ids, Arrays.copyOf(ledger.ids, ids.length));
          verdicts.that(
              check, prefix, start, line.word(1) + " is no prefix of the final one", backup);
          if (ledger.token != 0) {
            verdicts.that(
                "restored-tokens",
                line.number(3) > ledger.token,
                start,
                "a token fell",
                line.word(1));
          }
        }
        default -> {}
      }
    }
    // A booking or a cart that it lacks has no writes there.
    ledgers.byKey.keySet().forEach(key -> cut.putIfAbsent(key, 0));
    Flaws flaws = inspect(cut, start, end);
    expectNone(check, backup, start, flaws.damaged, flaws.torn, flaws.stale, flaws.neverExisted);
  }

  private void expectNone(String check, Line line, long time, String... flaws) {
    Optional<String> flaw = Arrays.stream(flaws).filter(Objects::nonNull).findFirst();
    verdicts.that(check, flaw.isEmpty(), time, () -> flaw.get() + ": " + line);
  }

  /** A rendering that has started again is judged from then, but only if a fault explains that. */
  private long lastStart(Line rendering) {
    long first = rendering.number(2), last = rendering.number(5);
    boolean again = last > first && hasFault(rendering.node(), first, last);
    verdicts.reach("renderings that started again in a fault", again);
    return again ? last : first;
  }

  /** A fault of another node alone counts only if the rendering has waited a lease for that one. */
  private boolean hasFault(long node, long from, long to) {
    return Window.plain(record, "fault", 2).stream()
            .filter(fault -> !fault.line().word(1).equals("none") && fault.overlap(from, to) >= 0)
            .anyMatch(
                fault ->
                    !fault.line().word(1).matches(".*-node(?!s|-and).*")
                        || fault.line().number(8) % 10 == node % 10
                        || to - from >= LEASE)
        || Window.away(record).stream()
            .anyMatch(away -> away.concerns(node, Window.ALL) && away.overlap(from, to) >= 0);
  }

  /** Compares the writes that a cut lacks with those that it has. */
  private Flaws inspect(Map<String, Integer> cut, long start, long end) {
    Flaws flaws = new Flaws();
    Map<Long, Call> firstLacking =
        new HashMap<>(); // For each node, the first to return of the calls that it lacks.
    cut.forEach(
        (key, count) -> {
          Ledger ledger = ledgers.of(key);
          if (count > ledger.ids.length || ledger.begun[count] > end) {
            flaws.damaged = key + " has a write that was never saved";
            return;
          }
          long age = start - ledger.restAcknowledged[count];
          if (count < ledger.seen.maxBefore(start)) {
            flaws.stale = key + " lacks " + ledger.seen.maxBefore(start);
          }
          if (age > LEASE) {
            flaws.old = key + " is " + age / 1000 + " ms out of date";
          }
          for (int i = count; ledger.restBegun[i] <= end; i++) {
            Call lacking = record.calls.get(ledger.ids[i]);
            if (lacking == null) {
              continue;
            }
            if (has(cut, lacking)) {
              flaws.torn = "it has part of " + lacking;
            }
            for (Call next : lacking.followers) {
              if (has(cut, next)) {
                flaws.torn = "it has " + next + " without " + lacking;
              }
            }
            firstLacking.merge(
                lacking.node, lacking, (a, b) -> a.acknowledged() < b.acknowledged() ? a : b);
          }
        });
    firstLacking.values().forEach(lacking -> findLater(cut, lacking, flaws));
    return flaws;
  }

  /** Looks for a write in the cut that began after one which it lacks had returned. */
  private void findLater(Map<String, Integer> cut, Call lacking, Flaws flaws) {
    cut.forEach(
        (key, count) -> {
          Ledger ledger = ledgers.of(key);
          for (int i = Math.min(count, ledger.ids.length);
              ledger.begun[i] > lacking.acknowledged();
              i--) {
            Call later = record.calls.get(ledger.ids[i - 1]);
            if (later == null || later.start <= lacking.acknowledged()) {
              continue;
            }
            if (flaws.neverExisted == null || later.node == lacking.node) {
              flaws.neverExisted = "it has " + later + " but lacks the earlier " + lacking;
            }
            if (later.node != lacking.node) {
              continue;
            }
            flaws.outOfOrder = flaws.neverExisted;
            return;
          }
        });
  }

  private static boolean has(Map<String, Integer> cut, Call call) {
    return call.places.entrySet().stream()
        .anyMatch(place -> cut.getOrDefault(place.getKey(), 0) >= place.getValue());
  }
}
