package io.oneheap.stripe.member;

import io.oneheap.stripe.member.Outboxes.Outbox;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** Opens the streams to nodes during one view, and resumes those that wait for a pass to end. */
public final class NodeStreams {
  private final LongSupplier savedStamp;
  private final Set<NodeStream> behind = new LinkedHashSet<>();

  /** The streams that have had an invalidation in this pass, but not the stamp that covers it. */
  private final List<NodeStream> untold = new ArrayList<>();

  private int lastNumber;

  /** {@code savedStamp} gives the stamp of the last saved batch. */
  public NodeStreams(LongSupplier savedStamp) {
    this.savedStamp = savedStamp;
  }

  public NodeStream open(Outbox outbox) {
    lastNumber = Math.incrementExact(lastNumber);
    return new NodeStream(lastNumber, outbox, this);
  }

  public void close(NodeStream stream) {
    behind.remove(stream);
    untold.remove(stream);
  }

  /** Makes those answers that have been waiting for room, and now have it. */
  public void endPass() {
    untold.forEach(NodeStream::passEnded);
    untold.clear();
    behind.removeIf(NodeStream::catchUp);
  }

  long savedStamp() {
    return savedStamp.getAsLong();
  }

  void fellBehind(NodeStream stream) {
    behind.add(stream);
  }

  void awaitEndOfPass(NodeStream stream) {
    untold.add(stream);
  }
}
