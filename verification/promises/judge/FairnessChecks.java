package promises.judge;

import static promises.judge.Record.SECOND;
import static promises.judge.Window.ALL;

import java.util.Comparator;
import java.util.List;

/** A fair lock or semaphore serves its waiters in order, and goes on when one of them dies. */
final class FairnessChecks {
  /** A waiter has its place once half a second has passed and its node has saved so often there. */
  private static final int SAVES = 5;

  private final Record record;
  private final Verdicts verdicts;
  private final List<Window> away;

  FairnessChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
    away = Window.away(record);
  }

  void check() {
    for (String key : List.of("fair-lock", "fair-permits")) {
      List<Call> waits =
          record.callsOn(key).stream()
              .filter(call -> !call.kind.equals("add"))
              .sorted(Comparator.comparingLong(call -> call.start))
              .toList();
      List<Call> served = waits.stream().filter(Call::ok).toList();
      for (int i = 0; i < served.size(); i++) {
        checkOrder(served.get(i), served.subList(i + 1, served.size()));
      }
      for (Line fault : record.all("fault")) {
        checkServedAfter(fault, waits);
      }
      for (Call wait : waits) {
        verdicts.reach("calls at " + key + " whose node died", wait.answer == null);
      }
    }
  }

  private void checkOrder(Call waiter, List<Call> later) {
    long turn = turnOf(waiter);
    for (Call next : later) {
      if (next.start > turn) {
        return;
      }
      if (!hadItsPlace(waiter, next.start)) {
        continue;
      }
      // Two permits may come at once, and then either call may return first.
      long slack =
          waiter.kind.equals("turn")
              ? 0
              : SECOND + record.stalledFor(waiter.node, next.start, turn);
      if (away.stream()
          .anyMatch(w -> w.excuses(waiter.node, ALL, waiter.start, Math.min(turn, turnOf(next))))) {
        continue;
      }
      verdicts.that(
          "fair", turn <= turnOf(next) + slack, next.start, () -> next + " overtook " + waiter);
      verdicts.reach("pairs of waiters in a known order", true);
    }
  }

  private static long turnOf(Call call) {
    return call.kind.equals("turn") ? call.result() : call.end;
  }

  private boolean hadItsPlace(Call waiter, long time) {
    if (time - waiter.start < SECOND / 2) {
      return false;
    }
    String own = "solo" + record.stripeOf(waiter.key()) + "." + waiter.node % 10;
    return record.callsOn(own).stream()
            .filter(call -> call.start > waiter.start && call.acknowledged() < time)
            .count()
        >= SAVES;
  }

  /** No wait runs out, unless a fault takes half of its time or the run has stopped its feeders. */
  private void checkServedAfter(Line fault, List<Call> waits) {
    long over = fault.number(4);
    long next =
        record.all("fault").stream()
            .mapToLong(each -> each.number(2))
            .filter(start -> start > over)
            .min()
            .orElse(record.all("stopped").get(0).number(1));
    Window calm = new Window(ALL, ALL, over, next, fault);
    for (Call wait : waits) {
      long waited = calm.overlap(wait.start, wait.end);
      if (waited < 0 || wait.answer == null) {
        continue;
      }
      boolean ranOut = wait.failed() && wait.answer.word(4).equals("none");
      verdicts.that(
          "fair", !ranOut || waited < (wait.end - wait.start) / 2, "it got no permit", wait);
    }
  }
}
