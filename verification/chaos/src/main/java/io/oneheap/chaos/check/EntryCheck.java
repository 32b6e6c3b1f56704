package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.history.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Follows each value that was put in the concurrent map. It must come out once: as the result of a
 * later put or remove, or in the final heap.
 */
record EntryCheck(Evidence evidence, Verdicts verdicts) {
  void run() {
    Map<Integer, List<Call>> byKey = new TreeMap<>();
    evidence.history.heap().entries().keySet().forEach(key -> byKey.put(key, new ArrayList<>()));
    for (Call call : evidence.history.calls()) {
      if (call.kind().usesEntries()) {
        byKey.computeIfAbsent(call.targets().get(0), key -> new ArrayList<>()).add(call);
      }
    }
    byKey.forEach(this::checkKey);
  }

  private void checkKey(int key, List<Call> calls) {
    Set<Long> out = new HashSet<>();
    List<Call> unanswered = new ArrayList<>();
    for (Call call : calls) {
      if (call.returned()) {
        cameOut(key, call.seen().get(0).writer(), call.span().untilMicros(), out);
      } else if (!call.isDenied()) {
        unanswered.add(call);
      }
    }
    cameOut(
        key, evidence.history.heap().entries().getOrDefault(key, Call.NOBODY), Clock.NEVER, out);

    // A call whose answer never came may have taken one value with it.
    int excuses = unanswered.size();
    for (Call call : calls) {
      if (call.kind() == Kind.PUT && call.isAcknowledged()) {
        boolean accountedFor = out.contains(call.id()) || excuses-- > 0;
        verdicts.expect(Promise.ENTRIES, accountedFor, () -> call + " never came out");
      } else if (call.kind() == Kind.PUT && call.isDenied()) {
        verdicts.expect(Promise.TRUTHFUL, !out.contains(call.id()), () -> call + " took effect");
      }
    }
  }

  private void cameOut(int key, long value, long byMicros, Set<Long> out) {
    if (value != Call.NOBODY) {
      Call put = evidence.sent(Kind.PUT, value, key);
      verdicts.expect(
          Promise.ENTRIES,
          out.add(value) && put != null && put.span().fromMicros() <= byMicros,
          () -> value + " came out of key " + key + " more often than it had been put");
    }
  }
}
