package promises.judge;

import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;

import java.util.ArrayList;
import java.util.List;

/** A stretch of time in which something was so for a node and a stripe. */
record Window(long node, long stripe, long from, long to, Line line) {
  static final long ALL = -1;

  /** Lines with NODE STRIPE FROM TO. */
  static List<Window> scoped(Record record, String type) {
    return record.all(type).stream()
        .map(l -> new Window(l.number(1), l.number(2), l.number(3), l.number(4), l))
        .toList();
  }

  /** Lines with FROM TO at this word. */
  static List<Window> plain(Record record, String type, int at) {
    return record.all(type).stream()
        .map(l -> new Window(ALL, ALL, l.number(at), l.number(at + 1), l))
        .toList();
  }

  /**
   * When nodes may have been kept from stripes: by a fault, or because the machine did not run them
   * for 2 s.
   */
  static List<Window> away(Record record) {
    List<Window> away = new ArrayList<>(scoped(record, "away"));
    for (Line stall : record.all("stalled")) {
      if (stall.node() != 0 && stall.number(2) - stall.number(1) > 2 * SECOND) {
        away.add(new Window(stall.node(), ALL, stall.number(1), stall.number(2), stall));
      }
    }
    return away;
  }

  /** When a stripe did not serve a node for about 3 s, as that node's own bystander there found. */
  static List<Window> unserved(Record record) {
    return record.calls.values().stream()
        .filter(call -> call.kind.equals("bystander") && !call.key().endsWith(".9"))
        .filter(call -> call.end != Call.NEVER && call.end - call.start > 2_700_000)
        .map(
            call ->
                new Window(
                    call.node, record.stripeOf(call.key()), call.start, call.end, call.asked))
        .toList();
  }

  boolean concerns(long someNode, long someStripe) {
    return (node == ALL || someNode == ALL || node == someNode)
        && (stripe == ALL || someStripe == ALL || stripe == someStripe);
  }

  /** The length of its overlap with these times; negative if there is none. */
  long overlap(long start, long end) {
    return Math.min(to, end) - Math.max(from, start);
  }

  boolean surrounds(long start, long end) {
    return from < start && end < to;
  }

  /** A node gets two leases to find its way back. */
  boolean excuses(long someNode, long someStripe, long start, long end) {
    return concerns(someNode, someStripe) && overlap(start - 2 * LEASE, end) >= 0;
  }

  @Override
  public String toString() {
    return line.toString();
  }
}
