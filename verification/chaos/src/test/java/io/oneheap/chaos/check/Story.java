package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Chores;
import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.history.Fault;
import io.oneheap.chaos.history.FinalHeap;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Layout;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Sighting;
import io.oneheap.chaos.history.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Writes a small history of two ledgers and one map key. Calls follow each other, one thread to a
 * node, and a test changes what it wants to go wrong.
 */
final class Story {
  static final int A = 0;
  static final int B = 1;
  static final int KEY = 0;
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  final List<List<Long>> ledgers = List.of(new ArrayList<>(), new ArrayList<>());
  final Map<Integer, Long> balances = new HashMap<>();
  final List<Long> queue = new ArrayList<>();
  final Chores chores =
      new Chores(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashMap<>());
  long entry = Call.NOBODY;
  long count;
  long nowMicros;
  private final List<Step> steps = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();

  final class Step {
    final long id;
    final Kind kind;
    final List<Integer> targets;
    Span span = new Span(nowMicros + 10, nowMicros + 40);
    Span held = new Span(nowMicros + 20, nowMicros + 30);
    long token = Call.NO_TOKEN;
    Outcome outcome = Outcome.RETURNED;
    boolean acknowledged;
    List<Sighting> seen;

    Step(int node, Kind kind, List<Integer> targets, List<Sighting> seen) {
      this.id = Call.firstId(node, 0) + steps.size();
      this.kind = kind;
      this.targets = targets;
      this.seen = seen;
      acknowledged = !targets.isEmpty();
      nowMicros += 50;
      steps.add(this);
    }

    Step ending(Outcome ending) {
      outcome = ending;
      acknowledged = false;
      return this;
    }

    /** Takes the write out of the final heap. */
    Step undone() {
      ledgers.forEach(ledger -> ledger.remove(Long.valueOf(id)));
      return this;
    }

    Sighting in(int target) {
      return new Sighting(target, id);
    }

    private Call toCall() {
      long savedMicros = acknowledged ? span.untilMicros() : Clock.NEVER;
      return new Call(id, kind, targets, span, held, token, savedMicros, outcome, seen);
    }
  }

  static Sighting empty(int ledger) {
    return new Sighting(ledger, Call.NOBODY);
  }

  Step write(int node, int... targets) {
    List<Integer> numbers = IntStream.of(targets).boxed().toList();
    Step step = new Step(node, Kind.WRITE, numbers, numbers.stream().map(this::end).toList());
    numbers.forEach(number -> ledgers.get(number).add(step.id));
    return step;
  }

  Step read(int node, Sighting... seen) {
    return new Step(node, Kind.READ, List.of(), List.of(seen));
  }

  Step watch(int node, Sighting... seen) {
    return new Step(node, Kind.WATCH, List.of(), List.of(seen));
  }

  Step snapshot(int node, Sighting... seen) {
    return new Step(node, Kind.SNAPSHOT, List.of(), List.of(seen));
  }

  Step moment(int node, Sighting... seen) {
    return new Step(node, Kind.MOMENT, List.of(), List.of(seen));
  }

  Step increment(int node) {
    Step step = new Step(node, Kind.INCREMENT, List.of(), List.of(new Sighting(0, ++count)));
    step.acknowledged = true;
    return step;
  }

  Step overflow(int node, int target) {
    Step step = write(node, target);
    step.outcome = Outcome.OVERFLOWED;
    return step;
  }

  Step swap(int node, Kind kind) {
    Step step = new Step(node, kind, List.of(KEY), List.of(new Sighting(KEY, entry)));
    entry = kind == Kind.PUT ? step.id : Call.NOBODY;
    return step;
  }

  Step offer(int node) {
    Step step = new Step(node, Kind.OFFER, List.of(0), List.of());
    queue.add(step.id);
    return step;
  }

  Step take(int node, Step offer) {
    queue.remove(Long.valueOf(offer.id));
    return new Step(node, Kind.TAKE, List.of(0), List.of(offer.in(0)));
  }

  Step takeNothing(int node, Duration waited) {
    Step step = new Step(node, Kind.TAKE, List.of(0), List.of(empty(0))).ending(Outcome.RETURNED);
    pass(waited);
    step.span = new Span(step.span.fromMicros(), nowMicros);
    return step;
  }

  Step open(int node, Sighting seen) {
    return new Step(node, Kind.OPEN, List.of(), List.of(seen));
  }

  /** Schedules a task, which takes effect as often as it should. */
  Step schedule(int node) {
    Step step = new Step(node, Kind.SCHEDULE, List.of(0), List.of());
    chores.planned().add(step.id);
    chores.runs().addAll(Collections.nCopies(Chores.runsWanted(step.id), step.id));
    return step;
  }

  Step cancel(int node, Step schedule) {
    return new Step(node, Kind.CANCEL, List.of(0), List.of(schedule.in(0)));
  }

  Step cachePut(int node) {
    return new Step(node, Kind.CACHE_PUT, List.of(KEY), List.of());
  }

  Step cacheGet(int node, Sighting seen) {
    return new Step(node, Kind.CACHE_GET, List.of(), List.of(seen));
  }

  Step spot(int node, long posted, long shown) {
    return new Step(
        node, Kind.SPOT, List.of(), List.of(new Sighting(0, posted), new Sighting(1, shown)));
  }

  Step await(int node, Duration time) {
    Step step = new Step(node, Kind.WAIT, List.of(), List.of(end(A)));
    pass(time);
    step.span = new Span(step.span.fromMicros(), nowMicros);
    return step;
  }

  void pass(Duration time) {
    nowMicros += time.toNanos() / 1000;
  }

  /** Starts a fault that lasts a minute. */
  void endanger(Integer... nodes) {
    faults.add(new Fault("a fault", nextMinute(), Set.of(nodes), Span.NONE, Set.of()));
  }

  /** Starts a blackout that lasts a minute. */
  void blackOut(Integer... nodes) {
    faults.add(new Fault("a blackout", nextMinute(), Set.of(nodes), nextMinute(), Set.of()));
  }

  /** Starts a minute's blackout of the stripe of ledger A. Ledger B is a till on another. */
  void blackOutStripeOfA(Integer... nodes) {
    faults.add(new Fault("a stripe down", nextMinute(), Set.of(nodes), nextMinute(), Set.of(1)));
  }

  Verdicts verdicts() {
    Verdicts verdicts = new Verdicts();
    List<Call> calls = steps.stream().map(Step::toCall).toList();
    FinalHeap heap = new FinalHeap(ledgers, balances, Map.of(KEY, entry), queue, count, chores);
    Layout layout = new Layout(Map.of(A, 0, B, 1), Set.of(B));
    Checker.check(new History(calls, faults, heap, layout, TIMEOUT), verdicts);
    return verdicts;
  }

  private Span nextMinute() {
    return new Span(nowMicros, nowMicros + 60_000_000);
  }

  private Sighting end(int number) {
    List<Long> ledger = ledgers.get(number);
    return ledger.isEmpty() ? empty(number) : new Sighting(number, ledger.get(ledger.size() - 1));
  }
}
