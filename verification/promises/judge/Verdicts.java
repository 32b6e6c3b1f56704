package promises.judge;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts each check's cases, and keeps its violations. */
final class Verdicts {
  static final List<String> CHECKS =
      List.of(
          """
          saved once whole truthful fresh fresh-in-rendering exclusive fenced clean held recent
          moment moment-existed snapshot ordered handoff-by-wait handoff-by-lock tasks shipped
          delegated new-objects counted counters entries scans queued woken trylock downgrade
          unlocks sound intact freed quiet timeout refusing never-stale-in-outage expires
          failover spared spared-beside-writers spared-while-waiting recovering switchover
          evict stops backup restored-tokens deltas greedy
          additions drafts fair polled cleared hashes final-fields damaged-disks moved watched permits
          scheduled not-early cancelled futures cached expired resized followed bodies busy printed
          web-saved web-kept web-ended web-served tls-only rotated revoked keys-private
          """
              .split("\\s+"));

  record Violation(long time, String text) {}

  static final class Score {
    long cases, broken;
    final List<Violation> examples = new ArrayList<>();
  }

  final Map<String, Score> scores = new LinkedHashMap<>();

  /** How often the load met each situation that a check needs. */
  final Map<String, Long> reached = new TreeMap<>();

  Verdicts() {
    for (String check : CHECKS) {
      scores.put(check, new Score());
    }
  }

  void reach(String situation, boolean met) {
    reached.merge(situation, met ? 1L : 0L, Long::sum);
  }

  void that(String check, boolean holds, long time, Supplier<String> otherwise) {
    Score score = scores.get(check);
    score.cases++;
    if (!holds && score.broken++ < 2000) {
      score.examples.add(new Violation(time, otherwise.get()));
    }
  }

  void that(String check, boolean holds, String otherwise, Call call) {
    that(check, holds, call.start, () -> otherwise + ": " + call);
  }

  void that(String check, boolean holds, long time, String otherwise, Object evidence) {
    that(check, holds, time, () -> otherwise + ": " + evidence);
  }
}
