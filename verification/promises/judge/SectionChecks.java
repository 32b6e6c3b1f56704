package promises.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The class of an exception that leaves an outermost section says whether any of it is saved. That
 * must be true both ways. {@link ExceptionChecks} judges the exception's cause.
 */
final class SectionChecks {
  private static final Set<String> NOTHING_SAVED =
      Set.of("LeaseExpiredException", "HeapUnavailableException", "BatchRefusedException");

  /** Each exception that claims a save, and those in whose place it may come. */
  private static final Map<String, Set<String>> REASONS =
      Map.of(
          "PartlySavedException", Set.of("LeaseExpiredException", "HeapUnavailableException"),
          "LaterBatchRefusedException", Set.of("BatchRefusedException"));

  private final Record record;
  private final Verdicts verdicts;

  /** From the choice of an exception's class to its line in the record, on a node that runs. */
  private static final long UNWINDING = Record.SECOND / 2;

  /** The waits whose writes a later wait, a ringer or the final audit found. */
  private final Set<Long> found = new HashSet<>();

  /** For each call that handed over a task and did not wait for it, when that task ended. */
  private final Map<Long, Long> taskEnds = new HashMap<>();

  /** For each clear of a node's own map, how many entries it left, and of how many. */
  private final Map<Long, Line> remaining = new HashMap<>();

  SectionChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
    for (Line asked : record.all("asked")) {
      found.add(asked.number(2));
    }
    for (Line task : record.all("task-begun")) {
      taskEnds.put(task.number(1), Call.NEVER);
    }
    for (Line task : record.all("task-ended")) {
      taskEnds.put(task.number(1), task.number(2));
    }
    for (Line rang : record.all("rang")) {
      found.add(rang.number(1));
    }
    record.all("remaining").forEach(left -> remaining.put(left.number(1), left));
  }

  void check() {
    record.all("unwound").forEach(this::check);
    for (Line left : record.all("remaining")) {
      Call clear = record.calls.get(left.number(1));
      verdicts.that("cleared", !clear.ok() || left.number(2) == 0, "it left entries", clear);
      verdicts.reach(
          "clears that said that nothing was saved", clear.failed() && !clear.claimsASave());
      verdicts.reach("clears that said that a part was saved", clear.claimsASave());
    }
  }

  private void check(Line unwound) {
    String type = unwound.word(1);
    long time = unwound.number(3);
    List<Call> calls = new ArrayList<>(), tasks = new ArrayList<>();
    for (long id : unwound.numbersFrom(5)) {
      calls.add(record.calls.get(id));
    }
    for (Call call : calls) {
      call.followers.stream().filter(next -> next.kind.equals("task")).forEach(tasks::add);
    }
    calls.addAll(tasks);
    boolean saved = calls.stream().anyMatch(this::isSaved);
    boolean setOff = unwound.word(4).contains("+set-off");
    verdicts.reach("sections that failed after they had set off work", setOff);
    if (NOTHING_SAVED.contains(type)) {
      verdicts.that("truthful", !setOff, time, "it had set off work", unwound);
      verdicts.that("truthful", !saved, time, "part of it is saved", unwound + " " + calls);
    } else if (REASONS.containsKey(type)) {
      boolean mayBeSaved =
          unwound.word(4).endsWith("+signal")
              || calls.stream().anyMatch(call -> taskWentOn(call, time) || isUncounted(call))
              || tasks.stream().anyMatch(task -> !task.failed());
      verdicts.that(
          "truthful", saved || mayBeSaved, time, "none of it is saved", unwound + " " + calls);
      verdicts.that(
          "truthful", REASONS.get(type).contains(unwound.word(2)), time, "a wrong cause", unwound);
    }
  }

  private boolean isSaved(Call call) {
    return !call.places.isEmpty()
        || call.kind.equals("draw") && call.ok()
        || call.kind.equals("wait") && found.contains(call.id)
        || call.kind.equals("clear") && hasRemoved(remaining.get(call.id));
  }

  private static boolean hasRemoved(Line left) {
    return left != null && left.number(2) < left.number(3);
  }

  /** Its node died, or the run ended, before it could count what the clear had left. */
  private boolean isUncounted(Call call) {
    return call.kind.equals("clear") && !remaining.containsKey(call.id);
  }

  private boolean taskWentOn(Call parent, long time) {
    Long end = taskEnds.get(parent.id);
    return end != null && time - end < UNWINDING + record.stalledFor(parent.node, end, time);
  }
}
