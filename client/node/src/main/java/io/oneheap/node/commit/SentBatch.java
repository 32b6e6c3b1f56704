package io.oneheap.node.commit;

import io.oneheap.HeapException;
import io.oneheap.node.state.Batch;
import io.oneheap.node.strand.Failures;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToStripe;
import java.util.List;
import java.util.function.Supplier;

/** A batch that lies wholly on one stripe. */
final class SentBatch extends Sent {
  final Batch batch;

  private final Window window;
  private final Results results;

  SentBatch(Window window, Batch batch, Share share, Results results) {
    super(window, share);
    this.window = window;
    this.batch = batch;
    this.results = results;
  }

  @Override
  void send(ToStripe stripe) {
    stripe.batch(number, confirmed, share.premises, share.changes.toInput());
  }

  /** With {@code followed}, the stripe now follows this node's copies of what it created. */
  void onSaved(long stamp, boolean followed) {
    batch.stamp = stamp;
    results.create(batch, share, followed);
    results.date(batch);
    results.fold(batch, share);
    results.settle(batch, null);
  }

  @Override
  void onRefused(Refusal reason) {
    fail(results.explain(batch, share, reason));
  }

  @Override
  void onCounted(long through) {
    onSaved(through, false);
  }

  @Override
  void onLost(boolean forgotten) {
    if (forgotten) {
      results.mayHaveCreated(batch, share);
    }
    fail(forgotten ? Failures.FORGOTTEN : Failures.EXPIRED);
  }

  private void fail(Supplier<HeapException> failure) {
    if (batch.failure() == null) { // A doomed batch's dependents were doomed along with it.
      window.doomDependents(batch);
    }
    results.fail(batch, List.of(share), failure);
  }
}
