package io.oneheap.runtime.coordination;

import io.oneheap.HeapException;
import io.oneheap.runtime.jvm.JdkInternals;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code removeIf} that are under way on one queue. The JDK's linked queues remove as
 * they go. These put that off, so as to make one batch, until the filter uses the queue or throws.
 */
final class Sweeps {
  private static final class Sweep {
    final Occurrences<?> elements;

    /** What the JDK would have removed by now. */
    BitSet due = new BitSet();

    boolean removedAny;

    Sweep(Occurrences<?> elements) {
      this.elements = elements;
    }

    void catchUp() {
      if (!due.isEmpty()) {
        BitSet chosen = due;
        due = new BitSet();
        removedAny |= elements.remove(chosen);
      }
    }
  }

  private final Map<Long, Sweep> running = new ConcurrentHashMap<>(0);

  /** The JDK's queue tests {@code step} elements at a time, and then removes those chosen. */
  <E> boolean run(Occurrences<E> elements, Predicate<? super E> filter, int step) {
    Sweep sweep = new Sweep(elements);
    @Nullable Sweep outer = running.put(JdkInternals.currentThreadId(), sweep);
    try {
      BitSet chosen = new BitSet();
      for (int index = 0; index < elements.size(); index++) {
        int first = index - index % step;
        chosen.set(index - first, filter.test(elements.get(index)));
        if (index - first == step - 1 || index == elements.size() - 1) {
          chosen.stream().forEach(offset -> sweep.due.set(first + offset));
          chosen.clear();
        }
      }
    } catch (HeapException e) {
      sweep.due.clear(); // It may have dropped what the filter wrote for these elements.
      throw e;
    } finally {
      running.compute(JdkInternals.currentThreadId(), (thread, inner) -> outer);
      sweep.catchUp();
    }
    return sweep.removedAny;
  }

  void catchUp() {
    Sweep sweep = running.isEmpty() ? null : running.get(JdkInternals.currentThreadId());
    if (sweep != null) {
      sweep.catchUp();
    }
  }
}
