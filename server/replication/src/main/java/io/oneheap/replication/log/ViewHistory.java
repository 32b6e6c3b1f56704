package io.oneheap.replication.log;

import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Where each view's blocks end in one log, oldest first. It is never empty. */
public final class ViewHistory {
  private final Deque<Point> ends = new ArrayDeque<>();

  public ViewHistory(Point start) {
    ends.add(start);
  }

  public Point end() {
    return ends.getLast();
  }

  public List<Point> list() {
    return List.copyOf(ends);
  }

  public void add(Block block) {
    if (block.view() == end().view()) {
      ends.removeLast();
    }
    ends.add(new Point(block.view(), block.end()));
  }

  /** Returns whether the log passes through a point between blocks. */
  public boolean contains(Point point) {
    return ends.stream()
        .anyMatch(end -> end.view() == point.view() && end.position() >= point.position());
  }

  /** Returns the last point that this log shares with another, if it knows of one. */
  public Optional<Point> lastShared(List<Point> otherEnds) {
    Map<Long, Long> others = new HashMap<>();
    otherEnds.forEach(end -> others.put(end.view(), end.position()));
    for (Iterator<Point> own = ends.descendingIterator(); own.hasNext(); ) {
      Point end = own.next();
      Long other = others.get(end.view());
      if (other != null) {
        return Optional.of(new Point(end.view(), Math.min(end.position(), other)));
      }
    }
    return Optional.empty();
  }

  /** Makes the log end at {@code point}, which it either contains or lies wholly before. */
  void endAt(Point point) {
    ends.removeIf(end -> end.view() >= point.view());
    ends.add(point);
  }

  void forgetBefore(long position) {
    while (ends.getFirst().position() < position) {
      ends.removeFirst();
    }
  }
}
