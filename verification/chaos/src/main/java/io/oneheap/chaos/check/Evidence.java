package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Sighting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A history, indexed for the checks. */
final class Evidence {
  final History history;
  final List<Ledger> ledgers = new ArrayList<>();
  private final Map<Long, Call> changes = new HashMap<>();
  private final Map<Long, List<Call>> threads = new TreeMap<>();

  private record Knowledge(int ledger, long writer, long micros) {}

  Evidence(History history) {
    this.history = history;
    history.heap().ledgers().forEach(writers -> ledgers.add(new Ledger(ledgers.size(), writers)));
    for (Call call : history.calls()) {
      threads.computeIfAbsent(call.thread(), unused -> new ArrayList<>()).add(call);
      if (!call.targets().isEmpty()) {
        changes.put(call.id(), call);
      }
    }
    List<Knowledge> knowledge = new ArrayList<>();
    threads().forEach(calls -> gatherKnowledge(calls, knowledge));
    knowledge.sort(Comparator.comparingLong(Knowledge::micros)); // So each version is set once.
    knowledge.forEach(each -> ledger(each.ledger).knownSaved(each.writer, each.micros));
  }

  Ledger ledger(int number) {
    return ledgers.get(number);
  }

  /** Each thread's calls, in order. */
  Collection<List<Call>> threads() {
    return threads.values();
  }

  /** The call of this kind and id, if one was sent for that target. */
  @Nullable Call sent(Kind kind, long id, int target) {
    Call call = changes.get(id);
    return call != null && call.kind() == kind && call.targets().contains(target) ? call : null;
  }

  /**
   * The reads of ledgers that a caller may rely on. A read under a lock may show a neighbouring
   * thread's change that is still on its way, so it counts once the release has returned.
   */
  static List<Sighting> reliableReads(Call call) {
    boolean reliable = call.kind() == Kind.WATCH || call.returned() || call.isAcknowledged();
    return reliable && call.kind().usesLedgers() ? call.seen() : List.of();
  }

  private static void gatherKnowledge(List<Call> thread, List<Knowledge> knowledge) {
    List<Call> undecided = new ArrayList<>();
    for (Call call : thread) {
      long endedMicros = call.span().untilMicros();
      for (Sighting read : reliableReads(call)) {
        knowledge.add(new Knowledge(read.target(), read.writer(), endedMicros));
      }
      if (call.returned()) { // A thread's next use of the heap waits for an unknown outcome.
        undecided.forEach(earlier -> gatherWrites(earlier, endedMicros, knowledge));
        undecided.clear();
      }
      if (call.kind() == Kind.WRITE && call.isAcknowledged()) {
        gatherWrites(call, call.acknowledgedMicros(), knowledge);
      } else if (call.kind() == Kind.WRITE && call.outcome() == Outcome.OUTCOME_UNKNOWN) {
        undecided.add(call);
      }
    }
  }

  private static void gatherWrites(Call call, long micros, List<Knowledge> knowledge) {
    call.targets().forEach(ledger -> knowledge.add(new Knowledge(ledger, call.id(), micros)));
  }
}
