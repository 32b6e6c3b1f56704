package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.commit.Batches;
import io.oneheap.node.engine.commit.Drafting;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the new objects that an offer refers to, as they were first shared. Nothing refers to
 * them yet, so no program can tell.
 */
public final class NewObjects {
  private final SectionChecks checks;
  private final Batches batches;
  private final Drafting drafting;

  /** It holds no lock, and no thread depends on its batches. */
  private final Strand creator;

  private final Map<Strand, Batch> awaited = new HashMap<>();
  private boolean lackedRoom;

  public NewObjects(
      Function<Runnable, Strand> newStrand,
      SectionChecks checks,
      Batches batches,
      Drafting drafting) {
    this.checks = checks;
    this.batches = batches;
    this.drafting = drafting;
    this.creator = newStrand.apply(() -> {});
  }

  /** Returns their batch, or null if it cannot leave now. */
  @Nullable Batch publish(List<Handle> unsaved) {
    // An empty draft makes the batch carry the creation.
    unsaved.forEach(handle -> drafting.draft(creator, handle, Slots.of()));
    EncodedBatch encoded = batches.encode(creator, null);
    lackedRoom = encoded == null;
    Batch batch = batches.publishAlone(encoded);
    drafting.dropDrafts(creator);
    return batch;
  }

  /** Returns whether the last batch has stayed only because it was not yet time for it. */
  boolean lackedRoom() {
    return lackedRoom;
  }

  /** Has a strand wait for such a batch, because its offer's stripe cannot. */
  void expect(Strand strand, Batch batch) {
    awaited.put(strand, batch);
  }

  /**
   * Returns whether the batch that the strand expects, if any, is saved. Null means that it must
   * wait.
   */
  @Nullable Boolean areSavedFor(Strand strand) {
    Batch batch = awaited.isEmpty() ? null : awaited.remove(strand);
    if (batch == null) {
      return true;
    } else if (!checks.finish(strand, checks.mayGoOn(strand) && batch.isSettled())) {
      awaited.put(strand, batch);
      batch.wakeWhenSettled(strand.waiter);
      return null;
    }
    strand.readView().raiseFloor(batch.stamp);
    return batch.failure() == null;
  }
}
