package io.oneheap.node.engine.commit;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Batch;
import io.oneheap.node.section.Failures;
import io.oneheap.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch over several stripes, from its first {@link Attempt} until each share is in the node's
 * copies. An attempt that aborts is followed by another, unseen by the thread.
 */
final class SpanningBatch {
  /** This many aborted attempts are repeated at once. */
  private static final int PROMPT_RETRIES = 2;

  private static final int MAX_PAUSE_TICKS = 8;

  final Batch batch;
  final long stripes;
  final long sinceNanos;

  private final List<Share> shares;
  private final SpanningBatches all;
  private final Results results;

  /** The shares of a saved batch whose stripes have yet to answer. */
  private final List<Share> unfolded = new ArrayList<>(0);

  private Attempt attempt = new Attempt(this);
  private int attempts;
  private int pauseTicks;
  private boolean isGivenUp;

  /** If set, the batch fails with this in place of another attempt. */
  private @Nullable Supplier<HeapException> failure;

  SpanningBatch(
      Batch batch, EncodedBatch encoded, SpanningBatches all, Results results, long nowNanos) {
    this.batch = batch;
    this.stripes = encoded.stripes();
    this.shares = encoded.shares;
    this.all = all;
    this.results = results;
    this.sinceNanos = nowNanos;
    // The abort has declined a run's calls, and a speculation's thread runs it again.
    this.failure =
        encoded.callers == null && shares.get(0).reads == null
            ? null
            : Failures.refused(Refusal.ABORTED);
  }

  void send() {
    attempts++;
    attempt = new Attempt(this);
    for (Share share : shares) {
      if (share.decides) {
        attempt.addLast(all.windows.get(share.stripe), share, all.nextTicket());
      } else {
        attempt.add(all.windows.get(share.stripe), share);
      }
    }
    attempt.parts.forEach(SentPart::sendFirst);
  }

  boolean isGivenUp() {
    return isGivenUp;
  }

  /** Has the batch fail unless its present attempt is saved. */
  void giveUp(Supplier<HeapException> cause) {
    isGivenUp = true;
    failure = failure == null ? cause : failure;
    retryIfDue();
  }

  void tick() {
    pauseTicks = Math.max(0, pauseTicks - 1);
    retryIfDue();
  }

  /** The stripe's clock may now pass the batch's stamp, and the copies there lack the batch. */
  void onVote(SentPart part) {
    batch.votedStripes |= 1L << part.share.stripe;
    results.mayChange(part.share);
  }

  void onRefusal(SentPart part, Refusal reason) {
    // A lock may have expired on another stripe and passed on. Then that is what to report.
    boolean mayHaveLostLock = failure == Failures.EXPIRED || !all.hasLeases(stripes);
    if (!batch.isSettled()
        && part.share.reads == null
        && !(reason == Refusal.CONFLICT && mayHaveLostLock)) {
      failure = results.explain(batch, part.share, reason);
    }
  }

  void onAborted() {
    batch.votedStripes = 0;
    if (failure == null && all.hasRetriedTooLong(sinceNanos)) {
      failure = SpanningBatch::abortedTooOften;
    }
    pauseTicks =
        all.random.nextInt(Math.min(Math.max(0, attempts - PROMPT_RETRIES), MAX_PAUSE_TICKS) + 1);
    all.wakeWaiting();
    retryIfDue();
  }

  /**
   * Another stripe's word can overtake a copy or an invalidation. So a share is folded in only once
   * its own stripe has answered.
   */
  void onCommitted(boolean followed) {
    batch.stamp = attempt.stamp();
    for (SentPart part : attempt.parts) {
      results.create(batch, part.share, followed && part.isAnswered() && !part.hasExpired);
    }
    results.date(batch);
    for (SentPart part : attempt.parts) {
      if (part.vote == 0) {
        results.mayChange(part.share);
      }
      if (part.isAnswered()) {
        results.fold(batch, part.share);
      } else {
        unfolded.add(part.share);
      }
    }
    results.settle(batch, null);
    endIfFolded();
  }

  void onLateAnswer(SentPart part) {
    if (part.attempt.isAborted()) {
      retryIfDue();
    } else if (unfolded.remove(part.share)) {
      results.mayChange(part.share);
      results.fold(batch, part.share);
      endIfFolded();
    }
  }

  void onForgotten() {
    shares.forEach(share -> results.mayHaveCreated(batch, share));
    fail(Failures.FORGOTTEN);
  }

  private static HeapException abortedTooOften() {
    return new BatchRefusedException(
        "None of the batch was saved. The stripes that it spans gave up on each attempt for"
            + " the whole time limit, because a part came late, met another batch or found no memory. Check"
            + " this node's links, or change less under one lock, and repeat the work.");
  }

  private void retryIfDue() {
    if (batch.isSettled() || !attempt.isAborted()) {
      return;
    } else if (failure != null) {
      fail(failure);
    } else if (pauseTicks == 0 && attempt.isAnswered() && all.maySend(stripes)) {
      send();
    }
  }

  private void fail(Supplier<HeapException> cause) {
    results.fail(batch, shares, cause);
    endIfFolded();
  }

  private void endIfFolded() {
    if (unfolded.isEmpty()) {
      all.remove(this);
    }
    all.wakeWaiting();
  }
}
