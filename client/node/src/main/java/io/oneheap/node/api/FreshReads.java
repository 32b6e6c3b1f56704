package io.oneheap.node.api;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Finds out whether what a thread has read is still so. It uses other strands, so the thread's
 * moment and its record of reads stay as they are.
 */
public final class FreshReads {
  private final Node node;
  private final CoreRunner runner;

  FreshReads(Node node, CoreRunner runner) {
    this.node = node;
    this.runner = runner;
  }

  /** Returns once the node has heard of all that an object's stripe has saved by now. */
  public void catchUp(Handle object) {
    onBehalf(
        object,
        other -> {
          runner.blockUntil(() -> runner.core().quietReads.hasSoundedOnly(other, object));
          return true;
        });
  }

  /**
   * Tells whether the node has heard of another node's change to a slot since it was seen. One to a
   * number that {@code isAlike} does not count.
   */
  public boolean isOutdated(Handle object, int slot, Seen seen, LongPredicate isAlike) {
    return runner.call(() -> runner.core().quietReads.mayBeOutdated(object, slot, seen))
        && onBehalf(
            object,
            other ->
                runner.block(
                    () -> runner.core().quietReads.isOutdated(other, object, slot, seen, isAlike)));
  }

  /**
   * Has another strand do some work that the thread's next write needs, on an object's stripe. If
   * that fails, so does the thread's section.
   */
  public boolean onBehalf(Handle object, Predicate<Strand> work) {
    Strand own = node.strand();
    Patience patience = own.stall.patience;
    long stripe = 1L << node.stripeOf(object.id());
    try {
      return node.apart(
          other -> {
            Patience part = patience == null ? null : patience.forNeededWork(other, stripe);
            return requireNonNull(TimedCalls.run(other, part, () -> work.test(other)));
          });
    } catch (OutcomeUnknownException e) { // That of the thread's own writes is known.
      throw node.fail(own, new HeapUnavailableException("The stripe of " + object + " is away."));
    } catch (HeapException e) {
      throw node.fail(own, e);
    }
  }
}
