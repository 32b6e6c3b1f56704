package io.oneheap.node.engine.commit;

import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToStripe;

/** A batch or a part that has a number on one stripe, and hears what became of it there. */
abstract sealed class Sent permits SentBatch, SentPart {
  final Share share;
  final long number;

  /** A resend confirms no more than the first did, so the stripe still knows what it builds on. */
  final long confirmed;

  Sent(Window window, Share share) {
    this.share = share;
    this.number = window.nextNumber();
    this.confirmed = window.confirmed();
  }

  abstract void send(ToStripe stripe);

  abstract void onRefused(Refusal reason);

  /**
   * The stripe has got this, and has not refused it. After an expiry, the stamp may be too late.
   */
  abstract void onCounted(long stamp);

  /** The node has expired. Unless the stripe has {@code forgotten}, this never took effect. */
  abstract void onLost(boolean forgotten);
}
