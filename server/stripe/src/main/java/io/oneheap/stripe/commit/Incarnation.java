package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToNode;
import java.util.ArrayDeque;
import java.util.List;

/** What is saved about one incarnation: enough to give the result of every batch it may resend. */
public final class Incarnation {
  private record Refused(long batch, Refusal reason) {}

  public final long id;
  public final String name;
  final UnconfirmedBatches trail = new UnconfirmedBatches();
  private final ArrayDeque<Refused> unconfirmed = new ArrayDeque<>(0);
  private long lastBatch;

  /** Decides the batches in an earlier release's log, which depend on whole ranges. */
  private long lastRefused;

  Incarnation(long id, String name) {
    this.id = id;
    this.name = name;
  }

  public long lastBatch() {
    return lastBatch;
  }

  boolean hasRefusedSince(long batch) {
    return lastRefused >= batch;
  }

  /** Returns whether any of these unconfirmed batches was refused. */
  public boolean hasRefusedAny(List<Long> batches) {
    return !batches.isEmpty()
        && !unconfirmed.isEmpty()
        && unconfirmed.stream().anyMatch(refused -> batches.contains(refused.batch()));
  }

  /** Counts the next batch, and forgets the refusals up to {@code confirmed}. */
  void advance(long confirmed) {
    lastBatch++;
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().batch() <= confirmed) {
      unconfirmed.removeFirst();
    }
  }

  /** No ordinary batch depends on a run, so none is refused for its sake. */
  void refuseLast(Refusal reason, boolean isRun) {
    lastRefused = isRun ? lastRefused : lastBatch;
    unconfirmed.add(new Refused(lastBatch, reason));
  }

  /** Retells the stamps and refusals of the batches that the node has not confirmed. */
  public void tellResults(ToNode node) {
    trail.tellStamps(lastBatch, node);
    unconfirmed.forEach(refused -> node.refused(refused.batch(), refused.reason()));
  }

  void write(Output out) {
    out.writeFixed(id).writeText(name).writeVar(lastBatch).writeVar(lastRefused);
    out.writeVar(unconfirmed.size());
    unconfirmed.forEach(refused -> out.writeVar(refused.batch()).writeChoice(refused.reason()));
  }

  static Incarnation read(Input in) {
    Incarnation incarnation = new Incarnation(in.readFixed(), in.readText());
    incarnation.lastBatch = in.readVar();
    incarnation.lastRefused = in.readVar();
    for (int count = in.readCount(Integer.MAX_VALUE); count > 0; count--) {
      incarnation.unconfirmed.add(new Refused(in.readVar(), Refusal.read(in)));
    }
    return incarnation;
  }
}
