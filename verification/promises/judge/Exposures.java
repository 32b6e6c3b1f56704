package promises.judge;

import static promises.judge.Call.NEVER;
import static promises.judge.Record.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Tells at which locks the manual lets a sealed rendering start a new moment. */
final class Exposures {
  /** A lock keeps this many exposed blocks apart. */
  private static final int KEPT = 8;

  /** A rendering returns a split output only after its further runs have lost eight moments. */
  private static final int LOST_MOMENTS = 1 + 8;

  private record Block(long from, long to) {}

  private final Map<String, List<Block>> byLock = new HashMap<>();

  /** By the second, the slowest write under a cached lock. No message then took longer. */
  private final Map<Long, Long> delays = new HashMap<>();

  Exposures(Record record) {
    Map<String, Long> ends = new HashMap<>();
    for (Line outside : record.all("outside")) {
      ends.put(identity(outside), outside.number(3));
    }
    Map<Long, Long> deaths = new HashMap<>();
    for (Window away : Window.scoped(record, "away")) {
      if (away.line().word(5).equals("killed")) {
        deaths.put(away.node(), away.to());
      }
    }
    for (Line inside : record.all("inside")) {
      long to = ends.getOrDefault(identity(inside), deaths.getOrDefault(inside.node(), NEVER));
      byLock
          .computeIfAbsent(inside.word(1), none -> new ArrayList<>())
          .add(new Block(inside.number(2), to));
    }
    for (Call call : record.calls.values()) {
      if (call.kind.equals("bystander") && !call.key().endsWith(".9") && call.end != NEVER) {
        for (long second = call.start / SECOND; second <= call.end / SECOND; second++) {
          delays.merge(second, call.end - call.start, Math::max);
        }
      }
    }
  }

  private static String identity(Line line) {
    return line.node() + " " + line.word(1) + " " + line.word(2);
  }

  /** The locks, in the order taken, that had an exposed block inside as the rendering began. */
  Set<String> atStart(Iterable<String> locks, long start, long end) {
    long delay = Math.max(delayAt(start), delayAt(start + SECOND / 2));
    long begun = Math.min(end, start + delay + (end - start) / 9);
    Set<String> found = new HashSet<>();
    for (String lock : locks) {
      List<Block> meanwhile = between(lock, start, end);
      // Once it has met such a block, it may count as beginning anew.
      long latest = found.isEmpty() ? begun : end;
      if (meanwhile.size() >= KEPT || meanwhile.stream().anyMatch(block -> block.from <= latest)) {
        found.add(lock);
      }
    }
    return found;
  }

  /** Each lost moment takes a block of its own, and one lock alone splits only the first run. */
  boolean maySplitEveryRun(Set<String> locks, long start, long end) {
    int[] counts = locks.stream().mapToInt(lock -> between(lock, start, end).size()).toArray();
    return IntStream.of(counts).sum() >= LOST_MOMENTS
        && IntStream.of(counts).filter(count -> count > 0).count() > 1;
  }

  private List<Block> between(String lock, long start, long end) {
    return byLock.getOrDefault(lock, List.of()).stream()
        .filter(block -> block.to >= start && block.from <= end)
        .toList();
  }

  private long delayAt(long time) {
    return delays.getOrDefault(time / SECOND, 0L);
  }
}
