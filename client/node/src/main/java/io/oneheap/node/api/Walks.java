package io.oneheap.node.api;

import io.oneheap.node.engine.cache.Lot;
import io.oneheap.node.engine.cache.Lots;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/** The calls on {@link Lots} of a thread that walks a collection. */
public final class Walks {
  private final Node node;
  private final CoreRunner runner;
  private final Lots lots;

  Walks(Node node, CoreRunner runner) {
    this.node = node;
    this.runner = runner;
    lots = runner.core().lots();
  }

  /** See {@link Lots#ask}. */
  public Lot ask(Trail trail, @Nullable Handle[] wanted) {
    return runner.call(() -> lots.ask(trail, wanted));
  }

  /** Waits for a lot, but not through an outage. Returns how many elements it has dealt with. */
  public int await(Lot lot) {
    Strand strand = node.strand();
    int served = runner.block(() -> lots.await(strand, lot));
    ReadView view = strand.readView();
    if (view.isInMoment() && view.isPinned) {
      runner.run(() -> runner.core().prefetch(strand, lots.newerThan(lot, view.stamp)));
    }
    return served;
  }

  /** See {@link Lots#pass}. */
  public void pass(@Nullable Lot lot) {
    if (lot != null) {
      runner.run(() -> lots.pass(lot));
    }
  }
}
