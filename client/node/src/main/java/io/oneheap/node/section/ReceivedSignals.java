package io.oneheap.node.section;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The other blocks' writes that Java has ordered one thread after. Only that thread uses this. */
public final class ReceivedSignals {
  /**
   * One block's signal.
   *
   * @param wakes false for a lock or a counter, which unrelated threads pass all the time
   */
  public record Signal(SignalledWrites writes, boolean wakes) {}

  private final ReadView view;

  private final Map<SignalledWrites, Signal> signals = new LinkedHashMap<>(0);

  /** A copy of them that is never changed, or null if it is out of date. */
  private @Nullable List<Signal> listed = List.of();

  ReceivedSignals(ReadView view) {
    this.view = view;
  }

  public boolean isEmpty() {
    return !view.hasSignals;
  }

  /** Returns whether the signal is new, or wakes where an earlier one did not. */
  public boolean add(SignalledWrites writes, boolean wakes) {
    Signal earlier = signals.get(writes);
    if (earlier != null && (earlier.wakes || !wakes)) {
      return false;
    }
    signals.put(writes, new Signal(writes, wakes));
    changed();
    return true;
  }

  /** Returns them, less those whose writes the thread's reads show anyway. */
  public List<Signal> all() {
    removeShown();
    if (listed == null) {
      listed = List.copyOf(signals.values());
    }
    return listed;
  }

  /** Forgets those whose writes the thread's reads show anyway. */
  public void removeShown() {
    long shown = view.isOpen() ? view.stamp : Long.MAX_VALUE;
    if (!isEmpty()
        && signals.keySet().removeIf(each -> each.writer() == null && each.stamp() <= shown)) {
      changed();
    }
  }

  public void remove(SignalledWrites writes) {
    signals.remove(writes);
    changed();
  }

  public void clear() {
    signals.clear();
    changed();
  }

  private void changed() {
    listed = null;
    view.hasSignals = !signals.isEmpty();
  }
}
