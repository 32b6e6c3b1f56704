package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.commit.Batches;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Premises.Unseen;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls whose writes may replace a change that their callers never saw. Only a stripe can tell,
 * and it refuses a run whole. So each is asked about first, in an empty batch of its own, while the
 * other calls go on. Its run is still checked as any is.
 */
public final class DoubtfulCalls {
  static final String CONFLICT = "would overwrite a change that its thread never saw";

  /** The batch is null if it could not leave. */
  private record Question(ServedCall call, @Nullable Batch batch, Runnable resume) {}

  private final Memberships memberships;
  private final Batches batches;

  /** It holds no lock, and no thread depends on its batches. */
  private final Strand asker;

  private final ArrayDeque<Question> open = new ArrayDeque<>();
  private boolean isDue;

  public DoubtfulCalls(
      Function<Runnable, Strand> newStrand, Memberships memberships, Batches batches) {
    this.memberships = memberships;
    this.batches = batches;
    this.asker = newStrand.apply(() -> isDue = true);
  }

  /** Later runs {@code resume}, or leaves the call to its caller if it conflicts. */
  void add(ServedCall call, List<Unseen> doubts, Runnable resume) {
    long stripes = 0;
    for (Unseen doubt : doubts) {
      stripes |= memberships.of(doubt.id()).bit();
    }
    asker.reads.servedWrites.unseen.addAll(doubts);
    EncodedBatch encoded = batches.encodeWith(asker, stripes);
    Batch batch = batches.publishAlone(encoded);
    asker.reads.servedWrites.clear();
    call.wasDoubted = true;
    open.add(new Question(call, batch, resume));
    if (batch == null) {
      isDue = true;
    } else {
      batch.wakeWhenSettled(asker.waiter);
    }
  }

  boolean hasDue() {
    return isDue;
  }

  void advanceDue() {
    int due = isDue ? open.size() : 0;
    isDue = false;
    for (; due > 0; due--) {
      Question question = open.remove();
      Batch batch = question.batch;
      if (batch != null && !batch.isSettled()) {
        open.add(question);
      } else if (batch != null && batch.hasConflicted) {
        Replies.refuse(question.call, CONFLICT);
      } else {
        question.resume.run();
      }
    }
  }

  void handBackStale(long nowNanos) {
    for (int left = open.size(); left > 0; left--) {
      Question question = open.remove();
      if (nowNanos - question.call.arrivedNanos > CallQueue.STALE_NANOS) {
        Replies.handBack(question.call);
      } else {
        open.add(question);
      }
    }
  }

  /** The calls came on a connection that has ended, so the stripe declines them. */
  void forgetAll(Membership owner) {
    open.removeIf(question -> question.call.membership == owner);
  }
}
