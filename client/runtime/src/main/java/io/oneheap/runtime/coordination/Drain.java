package io.oneheap.runtime.coordination;

import io.oneheap.HeapException;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.collections.ConcurrentKeySet;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code drainTo}. Each element leaves the queue before the target gets it, so no batch
 * that the target's own lock publishes has it in both.
 */
final class Drain<E> {
  private final GuardedQueue<E> source;
  private final Collection<? super E> target;
  private final int limit;
  private final List<E> moved = new ArrayList<>();
  private @Nullable RuntimeException refusal;

  Drain(GuardedQueue<E> source, Collection<? super E> target, int limit) {
    this.source = source;
    this.target = target;
    this.limit = limit;
  }

  int run() {
    GuardedQueue<?> queue = QueueSubstitute.coreOf(target);
    boolean targetIsShared = Shared.handleOf(target) != null;
    try {
      if (queue != null) {
        Gauge.underBoth(source.gauge, queue.gauge, () -> change(false));
      } else {
        change(targetIsShared && source.oneheapHandle() != null && hasOneLock(target));
      }
    } catch (HeapException e) {
      if (queue != null && targetIsShared && source.oneheapHandle() == null) {
        source.change(() -> !moved.isEmpty(), this::putAllBack); // The target's batch has failed.
      }
      throw e;
    }
    if (refusal != null) {
      Unwinding.endCleanup(refusal);
      throw refusal;
    }
    return moved.size();
  }

  /** Two drains that each kept the locks of a concurrent set's keys could deadlock. */
  private static boolean hasOneLock(Collection<?> target) {
    return Proxy.isProxyClass(target.getClass())
        || (target instanceof Shell && !(target instanceof ConcurrentKeySet));
  }

  /** In one batch, the target's lock is kept until the end. */
  private @Nullable Boolean change(boolean inOneBatch) {
    return source.change(
        source::hasHeadToTake,
        () ->
            inOneBatch
                ? Shared.node().blocks.atomically(Shared.node().strand(), List.of(), this::move)
                : move());
  }

  /** As in the JDK, what the target took before it refused an element stays moved. */
  private boolean move() {
    while (moved.size() < limit && source.hasHeadToTake()) {
      Runnable undo = undoOfNextRemoval();
      E element = source.elements.remove();
      try {
        target.add(element);
      } catch (Throwable e) {
        undo.run();
        if (!(e instanceof RuntimeException refused)) {
          throw e;
        }
        refusal = refused;
        if (source.oneheapHandle() != null) {
          Unwinding.beginCleanup(refused); // OneHeap's own exception may have cut the target short.
        }
        break;
      }
      moved.add(element);
      TaskHooks.take(element);
    }
    return true;
  }

  private Runnable undoOfNextRemoval() {
    if (source.elements instanceof ChunkedDeque<E> chunks) {
      ChunkedDeque.Place<E> first = chunks.firstPlace();
      return () -> chunks.restore(first);
    }
    E head = source.elements.element();
    return () -> putBack(head);
  }

  private boolean putAllBack() {
    for (int i = moved.size() - 1; i >= 0; i--) {
      putBack(moved.get(i));
    }
    return true;
  }

  private void putBack(E element) {
    if (source.elements instanceof Deque<E> deque) {
      deque.addFirst(element);
    } else {
      source.elements.add(element);
    }
  }
}
