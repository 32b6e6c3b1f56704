package promises.judge;

import static promises.judge.Call.NEVER;
import static promises.judge.Record.DATE_SLACK;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shared executor's runs. {@link Ledgers} also judges each, as a write with no answer. */
final class ExecutorChecks {
  private final Record record;
  private final Verdicts verdicts;
  private final Ledgers ledgers;
  private final Map<Long, Line> dues = new HashMap<>();
  private final Map<Long, Long> firstStarts = new HashMap<>();

  /** For each run, when its future first gave an answer. */
  private final Map<Long, Long> firstAnswers = new HashMap<>();

  ExecutorChecks(Record record, Verdicts verdicts, Ledgers ledgers) {
    this.record = record;
    this.verdicts = verdicts;
    this.ledgers = ledgers;
    for (Line awaited : record.all("awaited")) {
      if (!awaited.word(2).equals("unfinished")) {
        firstAnswers.merge(awaited.number(1), awaited.number(3), Math::min);
      }
    }
    record.all("due").forEach(due -> dues.put(due.number(1), due));
  }

  void check() {
    record.all("ran").forEach(this::checkStart);
    for (Line due : record.all("due")) {
      Call run = record.calls.get(due.number(1));
      checkEffect(run, record.calls.get(due.number(4)), due.flag(3));
      checkCancels(run);
    }
    record.all("awaited").forEach(this::checkAnswer);
  }

  private void checkStart(Line ran) {
    long id = ran.number(1), time = ran.number(2);
    Line due = dues.get(id);
    verdicts.that("not-early", time > due.number(2) - DATE_SLACK, time, () -> ran + ", but " + due);
    verdicts.reach("runs that were repeated", firstStarts.containsKey(id));
    firstStarts.merge(id, time, Math::min);
  }

  private void checkEffect(Call run, Call scheduling, boolean fails) {
    boolean scheduled = scheduling.ok() || !scheduling.places.isEmpty();
    boolean dropped = !scheduled && (scheduling.failed() || run.after != 0);
    if (dropped || fails) {
      verdicts.that("scheduled", run.places.isEmpty(), "dropped or failed, and took effect", run);
    }
    if (scheduled && !mayBeCancelled(run, NEVER)) {
      boolean ran = fails ? began(run, NEVER) : run.places.size() == run.keys.size();
      verdicts.that("scheduled", ran, "it never ran, or has no effect", run);
    }
  }

  private void checkCancels(Call run) {
    boolean taken = !run.places.isEmpty();
    for (Call cancel : cancels(run)) {
      if (cancel.ok()) {
        verdicts.that("cancelled", !taken, "it took effect, or was cancelled twice", cancel);
        verdicts.reach("runs that were cancelled after their start", began(run, cancel.end));
        taken = true;
      } else if (cancel.failed() && cancel.answer.word(4).equals("ended")) {
        boolean ended = began(run, cancel.end) || mayBeCancelled(run, cancel.end);
        verdicts.that("cancelled", ended, "its task was still waiting", cancel);
      }
    }
  }

  private void checkAnswer(Line awaited) {
    Call run = record.calls.get(awaited.number(1));
    long end = awaited.number(3);
    boolean right =
        switch (awaited.word(2)) {
          case "unfinished" -> awaited.node() != 0 && !hadEnded(run, awaited.number(4));
          case "cancelled" -> run.places.isEmpty() && mayBeCancelled(run, end);
          case "Boom" -> dues.get(run.id).flag(3) && began(run, end);
          default -> awaited.word(2).equals("" + run.places.getOrDefault(run.key(), -1));
        };
    verdicts.that("futures", right, end, () -> awaited + ", but its places are " + run.places);
  }

  /** A run's writes are saved in the batch that ends its task, so whoever saw one saw it end. */
  private boolean hadEnded(Call run, long by) {
    return firstAnswers.getOrDefault(run.id, NEVER) < by
        || cancels(run).stream().anyMatch(cancel -> cancel.end < by && foundOrMadeAnEnd(cancel))
        || run.places.entrySet().stream()
            .anyMatch(place -> ledgers.of(place.getKey()).seen.maxBefore(by) >= place.getValue());
  }

  private static boolean foundOrMadeAnEnd(Call cancel) {
    return cancel.ok() || cancel.failed() && cancel.answer.word(4).equals("ended");
  }

  private boolean began(Call run, long by) {
    return firstStarts.getOrDefault(run.id, NEVER) < by;
  }

  private boolean mayBeCancelled(Call run, long by) {
    return cancels(run).stream().anyMatch(cancel -> !cancel.failed() && cancel.start < by);
  }

  private List<Call> cancels(Call run) {
    return record.callsOn("run" + run.id);
  }
}
