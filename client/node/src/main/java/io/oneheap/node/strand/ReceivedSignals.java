package io.oneheap.node.strand;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The other blocks' writes that Java has ordered one thread after. Only that thread uses this. */
public final class ReceivedSignals {
  /**
   * One block's signal.
   *
   * @param wakes false for a lock or a counter, which unrelated threads pass all the time
   */
  public record Signal(SignalledWrites writes, boolean wakes) {}

  private final Viewpoint view;

  /** A list is never changed. */
  private List<Signal> signals = List.of();

  ReceivedSignals(Viewpoint view) {
    this.view = view;
  }

  public boolean isEmpty() {
    return !view.hasSignals;
  }

  public void add(SignalledWrites writes, boolean wakes) {
    for (Signal earlier : all()) {
      if (earlier.writes == writes && (earlier.wakes || !wakes)) {
        return;
      }
    }
    remove(writes);
    List<Signal> more = new ArrayList<>(signals);
    more.add(new Signal(writes, wakes));
    signals = more;
    view.hasSignals = true;
  }

  /** Returns them, less those whose writes the thread's reads show anyway. */
  public List<Signal> all() {
    if (!isEmpty()) {
      long shown = view.isOpen() ? view.stamp : Long.MAX_VALUE;
      removeIf(signal -> signal.writes.writer() == null && signal.writes.stamp() <= shown);
    }
    return signals;
  }

  public void remove(SignalledWrites writes) {
    removeIf(signal -> signal.writes == writes);
  }

  public void clear() {
    removeIf(signal -> true);
  }

  private void removeIf(Predicate<Signal> test) {
    if (signals.stream().anyMatch(test)) {
      signals = signals.stream().filter(test.negate()).toList();
      view.hasSignals = !signals.isEmpty();
    }
  }
}
