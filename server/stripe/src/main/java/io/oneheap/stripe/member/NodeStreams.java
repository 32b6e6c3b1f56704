package io.oneheap.stripe.member;

import io.oneheap.stripe.member.Outboxes.Outbox;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** Opens the streams to nodes during one view, and resumes those that wait for a pass to end. */
public final class NodeStreams {
  private final LongSupplier through;
  private final Set<NodeStream> behind = new LinkedHashSet<>();

  /** The streams that have had an invalidation in this pass, but not the stamp that covers it. */
  private final List<NodeStream> untold = new ArrayList<>();

  /** The streams whose nodes wait to hear of a stamp. */
  private final Set<NodeStream> awaited = new LinkedHashSet<>();

  private int lastNumber;

  /** {@code through} gives the stamp up to which the stripe has saved all that it ever will. */
  public NodeStreams(LongSupplier through) {
    this.through = through;
  }

  public NodeStream open(Outbox outbox) {
    lastNumber = Math.incrementExact(lastNumber);
    return new NodeStream(lastNumber, outbox, this);
  }

  public void close(NodeStream stream) {
    stream.close();
    behind.remove(stream);
    untold.remove(stream);
    awaited.remove(stream);
  }

  /** Makes those answers that have been waiting for room, and now have it. */
  public void endPass() {
    untold.forEach(NodeStream::passEnded);
    untold.clear();
    awaited.removeIf(NodeStream::advance);
    behind.removeIf(NodeStream::catchUp);
  }

  long through() {
    return through.getAsLong();
  }

  void fellBehind(NodeStream stream) {
    behind.add(stream);
  }

  void awaitAdvance(NodeStream stream) {
    awaited.add(stream);
  }

  void awaitEndOfPass(NodeStream stream) {
    untold.add(stream);
  }
}
