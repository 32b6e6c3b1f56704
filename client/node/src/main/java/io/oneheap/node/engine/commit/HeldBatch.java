package io.oneheap.node.engine.commit;

import io.oneheap.node.object.Batch;
import io.oneheap.node.section.Failures;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Another node's batch that has come with a grant, until it is known to be saved or lost. */
public final class HeldBatch {
  /** The objects that it changes, if it could not be laid over them. */
  public final LongList unlaid;

  final Batch batch;
  final Share share;

  private final Results results;

  HeldBatch(Batch batch, Share share, LongList unlaid, Results results) {
    this.batch = batch;
    this.share = share;
    this.unlaid = unlaid;
    this.results = results;
  }

  /** With {@code followed}, the stripe now follows this node's copies of what it created. */
  public void onSaved(boolean followed) {
    results.saved(batch, share, batch.heldStamp, followed);
  }

  /** The node has expired, and will never hear. */
  void onUnknown() {
    results.mayHaveCreated(batch, share);
    results.fail(batch, List.of(share), Failures.EXPIRED);
  }
}
