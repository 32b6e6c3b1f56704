package promises.judge;

import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;
import static promises.judge.Record.TIMEOUT;
import static promises.judge.Window.ALL;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every exception, and every tryLock that fails, needs a cause in the run. */
final class ExceptionChecks {
  private final Record record;
  private final Verdicts verdicts;
  private final List<Window> away;

  ExceptionChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
    away = Window.away(record);
  }

  void check() {
    record.all("threw").forEach(this::checkException);
    for (Line fault : record.all("fault")) {
      verdicts.that("quiet", true, 0, "", fault);
    }
    checkTries();
  }

  private void checkException(Line threw) {
    String type = threw.word(1).replace("Exception", "");
    long node = threw.node(), start = threw.number(2), end = threw.number(3);
    if (hasItsOwnCause(threw, type, start, end)) {
      return;
    }
    if (threw.toString().contains("StackOverflowError")) {
      verdicts.that("sound", false, end, "it spread", threw);
    }
    List<Window> causes = away.stream().filter(w -> w.excuses(node, ALL, start, end)).toList();
    verdicts.that("quiet", !causes.isEmpty(), end, "its node was not kept from any stripe", threw);
    boolean timedOut = type.equals("HeapUnavailable") || type.equals("OutcomeUnknown");
    String check =
        type.equals("Collected")
            ? "intact"
            : threw.word(4).startsWith("ticket") ? "new-objects" : "truthful";
    verdicts.that(
        check,
        timedOut || type.equals("LeaseExpired"),
        end,
        "nothing in the run causes this",
        threw);
    if (timedOut && !threw.toString().matches(".*(moment|snapshot had to).*")) {
      // A timed call throws after 3 s of silence, which begins a little before the fault.
      long least =
          threw.toString().matches(".*this call's time limit.*\\(timed\\).*")
              ? 2 * SECOND
              : TIMEOUT;
      verdicts.that(
          "timeout",
          causes.stream().anyMatch(w -> end - w.from() >= least),
          end,
          "too soon",
          threw);
    }
  }

  private boolean hasItsOwnCause(Line threw, String type, long start, long end) {
    boolean refused = type.equals("BatchRefused");
    boolean full =
        Window.plain(record, "full", 1).stream().anyMatch(w -> w.overlap(start, end) >= 0);
    if (refused && full) {
      return true;
    }
    // A moment lasts 5 s, unless the store is nearly full.
    if (threw.toString().contains("rendering reads is lost")
        && (full || end - start > 5 * SECOND)) {
      return true;
    }
    Call call = record.calls.get(threw.number(5));
    if (call != null
        && call.kind.equals("task")) { // Its parent's writes were dropped, or kept back for 2 s.
      Call parent = record.calls.get(call.after);
      if (refused && !parent.ok()
          || type.equals("Unshareable") && parent.end - call.start > 2 * SECOND) {
        return true;
      }
    }
    return (refused || type.equals("Collected"))
        && away.stream()
            .anyMatch(
                w ->
                    w.node() == threw.node()
                        && w.to() - w.from() > 30 * SECOND + LEASE
                        && w.from() < end);
  }

  /**
   * A try may fail while another thread has or awaits the lock, while some node is away, or in an
   * outage.
   */
  private void checkTries() {
    List<Window> unserved = Window.unserved(record);
    Map<String, Timeline> heldUntil = new HashMap<>();
    Map<String, Line> latest = new HashMap<>();
    for (Line tried : record.all("tried")) {
      Timeline held = heldUntil.computeIfAbsent(tried.word(1), none -> new Timeline());
      if (tried.flag(2)) {
        held.add(tried.number(3), tried.number(4));
      }
    }
    for (Line tried : record.all("tried")) {
      long start = tried.number(3), end = tried.number(4);
      Line before = latest.put(tried.node() + tried.word(1), tried);
      if (!tried.word(5).equals("try")
          || away.stream().anyMatch(w -> w.excuses(ALL, ALL, start, end))) {
        continue;
      }
      if (unserved.stream().anyMatch(w -> w.node() == tried.node() && w.overlap(start, end) >= 0)) {
        continue;
      }
      boolean right = tried.flag(2) || heldUntil.get(tried.word(1)).maxBefore(end) > start;
      verdicts.that(
          "trylock", right, start, () -> "nobody had the lock: " + tried + ", after " + before);
    }
  }
}
