package promises.judge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whether one JVM could print a rendering that takes each cell's lock in turn.
 *
 * <p>A call holds all its cells' locks together, so it takes effect at one instant, between its
 * start and its answer. The rendering reads each cell at an instant too, and in the printed order.
 * Such instants exist unless something that must follow a read must also precede it.
 */
record OneJvm(Record record, Ledgers ledgers) {
  /** The cut is in the printed order, and has only saved writes. Gives null if one JVM could. */
  String whyNot(Map<String, Integer> cut, long start, long end) {
    Set<Call> before = new HashSet<>();
    for (Map.Entry<String, Integer> cell : cut.entrySet()) {
      String key = cell.getKey();
      before.addAll(withEarlier(writeAt(key, cell.getValue()), start));
      long earliest = before.stream().mapToLong(call -> call.start).reduce(start, Math::max);
      if (earliest > end) {
        return key + " has a write that followed one which began after the rendering";
      }
      for (Call after : withLater(writeAt(key, cell.getValue() + 1), end)) {
        if (before.contains(after) || after.acknowledged() < earliest) {
          return key + " was read before " + after + ", and yet after it";
        }
      }
    }
    return null;
  }

  /** This write and those that must precede it, back to those that had returned by the start. */
  private Set<Call> withEarlier(Stream<Call> write, long start) {
    Set<Call> found = new HashSet<>();
    for (Deque<Call> next = new ArrayDeque<>(write.toList()); !next.isEmpty(); ) {
      Call call = next.remove();
      if (found.add(call) && call.acknowledged() >= start) {
        neighbours(call, -1).forEach(next::add);
        Stream.ofNullable(record.calls.get(call.after)).filter(OneJvm::isSaved).forEach(next::add);
      }
    }
    return found;
  }

  /** This write and those that must follow it, up to those that began after the end. */
  private Set<Call> withLater(Stream<Call> write, long end) {
    Set<Call> found = new HashSet<>();
    for (Deque<Call> next = new ArrayDeque<>(write.toList()); !next.isEmpty(); ) {
      Call call = next.remove();
      if (found.add(call) && call.start <= end) {
        neighbours(call, 1).forEach(next::add);
        call.followers.stream().filter(OneJvm::isSaved).forEach(next::add);
      }
    }
    return found;
  }

  private static boolean isSaved(Call call) {
    return !call.places.isEmpty();
  }

  /** The writes just before or after this one, in each of its ledgers. */
  private Stream<Call> neighbours(Call call, int step) {
    return call.places.entrySet().stream()
        .flatMap(place -> writeAt(place.getKey(), place.getValue() + step));
  }

  /** Is empty if the final ledger has no such place. */
  private Stream<Call> writeAt(String key, int place) {
    long[] ids = ledgers.of(key).ids;
    return Stream.ofNullable(
        place < 1 || place > ids.length ? null : record.calls.get(ids[place - 1]));
  }
}
