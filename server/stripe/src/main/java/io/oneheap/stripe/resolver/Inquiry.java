package io.oneheap.stripe.resolver;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import java.util.ArrayList;
import java.util.List;

/** What a stripe has yet to learn from the other participants in one batch. */
final class Inquiry {
  final Participant own;

  /** The others, less those whose answers will do. */
  final List<Participant> awaited = new ArrayList<>(2);

  /** If not, the stripe has committed its part, and asks only whether it may forget that. */
  final boolean isUndecided;

  final long firstWaitNanos;
  long highestVote;
  long waitNanos;
  long dueNanos;
  boolean hasAsked;

  Inquiry(Participant own, Part part, boolean isUndecided, long waitNanos) {
    this.own = own;
    this.isUndecided = isUndecided;
    this.firstWaitNanos = waitNanos;
    this.waitNanos = waitNanos;
    awaited.addAll(part.participants());
    awaited.removeIf(each -> each.stripe() == own.stripe());
  }

  /** Counts a stripe's answer, and returns whether all have now answered. */
  boolean answeredBy(int stripe) {
    awaited.removeIf(other -> other.stripe() == stripe);
    return awaited.isEmpty();
  }
}
