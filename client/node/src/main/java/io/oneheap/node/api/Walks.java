package io.oneheap.node.api;

import io.oneheap.node.engine.cache.Lot;
import io.oneheap.node.engine.cache.Lots;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.PieceRef;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ref;
import org.jspecify.annotations.Nullable;

/** Takes a thread from an object to those that it refers to, and fetches them ahead. */
public final class Walks {
  private final Node node;
  private final CoreRunner runner;
  private final Lots lots;

  Walks(Node node, CoreRunner runner) {
    this.node = node;
    this.runner = runner;
    lots = runner.core().lots();
  }

  /** Returns the handle for a slot's {@link Ref}. */
  public Handle resolve(Object reference) {
    if (reference instanceof Handle handle) {
      return handle;
    } else if (reference instanceof PieceRef inPiece) {
      Handle handle = inPiece.handle;
      if (handle == null) {
        handle = node.handle(inPiece.id());
        inPiece.handle = handle;
      }
      return handle;
    }
    return node.handle(((Ref) reference).id());
  }

  /**
   * Starts loading what an object refers to into the processor's cache. A thread that goes on to
   * read those objects would wait for memory several times for each, and this overlaps the waits.
   */
  public void warm(Strand strand, Handle handle) {
    SlotSource clean = handle.cleanSource();
    if (clean != null) {
      strand.reads.noted.touched = clean.warm();
    }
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
