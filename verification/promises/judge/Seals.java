package promises.judge;

import static promises.judge.Call.NEVER;
import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Tells which renderings the manual allows to have no seal: those whose first round trip met a
 * stripe that then had been silent for a lease, if it was down or cut off, or else for 10 s. Each
 * node's bystanders show when a stripe did answer it.
 */
final class Seals {
  private static final long FAILOVER = 10 * SECOND;

  /** From a rendering's start in the record to its round trip, on a node that runs. */
  private static final long SETTING_OUT = SECOND / 2;

  /** No answer is known between these times. From {@code givenUp} on, no rendering need wait. */
  private record Silence(long from, long givenUp, long to) {}

  private record Link(long node, long stripe) {}

  private final Record record;
  private final List<Window> outages;
  private final Map<Long, List<Silence>> byNode = new HashMap<>();

  Seals(Record record) {
    this.record = record;
    outages =
        Window.scoped(record, "away").stream()
            .filter(away -> away.line().word(5).matches("down|cut|loss"))
            .toList();
    record.calls.values().stream()
        .filter(call -> call.kind.equals("bystander") && call.ok())
        .sorted(Comparator.comparingLong(call -> call.end))
        .collect(Collectors.groupingBy(call -> new Link(call.node, record.stripeOf(call.key()))))
        .forEach(this::findSilences);
  }

  boolean mayBeMissing(long node, long start, long end) {
    return byNode.getOrDefault(node, List.of()).stream()
        .filter(silence -> start < silence.to && silence.givenUp <= end)
        .anyMatch(
            silence ->
                silence.from < start + SETTING_OUT + record.stalledFor(node, start, silence.from));
  }

  /** A write is answered after it leaves its block, and before it returns. */
  private void findSilences(Link link, List<Call> answered) {
    long from = answered.get(0).start;
    for (Call call : answered) {
      consider(link, from, call.end);
      from = Math.max(from, Long.parseLong(call.answer.word(4).split(":")[3]));
    }
    consider(link, from, NEVER);
  }

  private void consider(Link link, long from, long to) {
    if (to - from < LEASE) {
      return;
    }
    boolean out =
        outages.stream()
            .anyMatch(away -> away.concerns(link.node, link.stripe) && away.overlap(from, to) > 0);
    // A node's own pause does not make a stripe silent.
    long givenUp = from + (out ? LEASE : FAILOVER + record.stalledFor(link.node, from, to));
    if (givenUp <= to) {
      byNode
          .computeIfAbsent(link.node, none -> new ArrayList<>())
          .add(new Silence(from, givenUp, to));
    }
  }
}
