package io.oneheap.node.engine.commit;

import io.oneheap.HeapException;
import io.oneheap.node.object.Batch;
import io.oneheap.node.section.Failures;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToStripe;
import java.util.List;
import java.util.function.Supplier;

/** One sending of a batch that lies wholly on one stripe. */
final class SentBatch extends Sent {
  final Batch batch;
  final Window window;

  private final Results results;
  private final TurnedAwayBatches turnedAway;

  SentBatch(
      Window window, Batch batch, Share share, Results results, TurnedAwayBatches turnedAway) {
    super(window, share);
    this.window = window;
    this.batch = batch;
    this.results = results;
    this.turnedAway = turnedAway;
  }

  @Override
  void send(ToStripe stripe) {
    if (share.reads == null) {
      stripe.batch(number, confirmed, share.premises, share.changes.toInput());
    } else {
      stripe.speculation(number, confirmed, share.reads, share.premises, share.changes.toInput());
    }
  }

  /** Sends the batch under a new number, since this one was refused. */
  void sendAgain() {
    SentBatch next = new SentBatch(window, batch, share, results, turnedAway);
    window.add(next);
    window.membership.link.send(next::send);
  }

  /** With {@code followed}, the stripe now follows this node's copies of what it created. */
  void onSaved(long stamp, boolean followed) {
    results.saved(batch, share, stamp, followed);
    onSettled();
  }

  @Override
  void onRefused(Refusal reason) {
    if (share.reads != null) {
      fail(Failures.refused(reason)); // Its thread runs the section again.

    } else if (batch.isRun || (reason != Refusal.ABORTED && reason != Refusal.DEPENDS_ON_REFUSED)) {
      fail(results.explain(batch, share, reason)); // A run's refusal has declined its calls.
    } else if (batch.dependencies.failure() != null) {
      fail(Failures.refused(Refusal.DEPENDS_ON_REFUSED));
    } else {
      turnedAway.add(this, reason == Refusal.ABORTED);
    }
  }

  @Override
  void onCounted(long stamp) {
    onSaved(stamp, false);
  }

  @Override
  void onLost(boolean forgotten) {
    if (forgotten) {
      results.mayHaveCreated(batch, share);
    }
    fail(forgotten ? Failures.FORGOTTEN : Failures.EXPIRED);
  }

  void fail(Supplier<HeapException> failure) {
    if (batch.failure() == null) { // A doomed batch's dependents were doomed along with it.
      window.doomDependents(batch);
    }
    results.fail(batch, List.of(share), failure);
    onSettled();
  }

  private void onSettled() {
    if (batch.isTurnedAway) {
      turnedAway.onSettled(batch);
    }
  }
}
