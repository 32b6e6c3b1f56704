package io.oneheap.node.delegation;

import io.oneheap.HeapException;
import io.oneheap.node.commit.EncodedBatch;
import io.oneheap.node.delegation.SetAsideCalls.Lack;
import io.oneheap.node.link.Memberships;
import io.oneheap.node.sections.Sections;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Lock;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.ShippedBody;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the calls on one lock. Its strand queues for the lock like any other, but has no thread of
 * its own: the core drives it, and lends it to a worker for each {@link Run}.
 *
 * <p>It keeps the lock until its last run has a result. So runs follow one another without waiting,
 * and no other thread ever depends on one: the stripe may refuse a run for another node's sake.
 */
final class CallExecutor {
  /** Bounds the answers in one batch. */
  private static final int RUN_CALLS = 512;

  /** By now the stripe may have declined a call, and would then refuse its whole run. */
  private static final long STALE_NANOS = 1_000_000_000;

  private record Unsettled(Batch batch, Run run) {}

  private final SectionChecks checks;
  private final RunBatches runs;
  private final Sections sections;
  private final CallExecutors executors;
  private final Strand strand;
  private final ArrayDeque<ServedCall> queue = new ArrayDeque<>(2);
  private final ArrayDeque<Unsettled> unsettled = new ArrayDeque<>(2);

  /** Null while the executor is idle. */
  private @Nullable Handle lock;

  /** The thread that has a run. */
  private @Nullable Strand worker;

  /** A run whose bodies have ended, and that is not yet published. */
  private @Nullable Run ended;

  private boolean servedSinceEntry;

  // Which of the lists in CallExecutors it is in.
  boolean isDue;
  boolean isReady;

  CallExecutor(
      Memberships memberships,
      SectionChecks checks,
      Sections sections,
      RunBatches runs,
      CallExecutors executors) {
    this.checks = checks;
    this.runs = runs;
    this.sections = sections;
    this.executors = executors;
    this.strand = new Strand(this::wake, memberships);
  }

  boolean isIdle() {
    return lock == null;
  }

  /** Queues for the lock at once, so that a recall which follows the call waits for it. */
  void add(Handle target, ServedCall call) {
    lock = target;
    target.isServed = true;
    queue.add(call);
    if (queue.size() == 1) {
      advance();
    }
  }

  /** The calls came on a connection that has ended, so the stripe declines them. */
  void forgetQueue() {
    queue.clear();
    wake();
  }

  /** Returns a run for the worker, or null if there is none after all. */
  @Nullable Run lendTo(Strand thread, long nowNanos) {
    while (!queue.isEmpty() && nowNanos - queue.element().arrivedNanos > STALE_NANOS) {
      decline(queue.remove());
    }
    if (lock == null || queue.isEmpty() || strand.holds.count() == 0 || hasFailed()) {
      advance();
      return null;
    }
    List<ServedCall> calls = new ArrayList<>(Math.min(queue.size(), RUN_CALLS));
    while (!queue.isEmpty() && calls.size() < RUN_CALLS) {
      calls.add(queue.remove());
    }
    runs.begin(strand);
    worker = thread;
    servedSinceEntry = true;

    return new Run(this, strand, lock, calls, runs, executors.clock);
  }

  /** Deals with a call that was undone. If its body lacked something, it may be tried again. */
  void sendBack(Handle target, ServedCall call, @Nullable ShippedBody body, String cause) {
    String why = body == null || body.trap == null ? cause : body.trap;
    if (body == null) {
      decline(call);
    } else if (body.missing != null && call.timesSetAside < SetAsideCalls.TRIES) {
      executors.setAside(target, new Lack(call, body.missing, body.missingMode, why));
    } else {
      executors.replies.sendBack(call, why);
    }
  }

  void takeBack(Run run) {
    worker = null;
    ended = run;
    advance();
  }

  private void wake() {
    if (worker != null) {
      worker.wake();
    } else {
      executors.due(this);
    }
  }

  /** Does whatever the executor's state now calls for. */
  void advance() {
    Handle target = lock;
    if (target == null || worker != null || (ended != null && !publish(ended))) {
      return;
    }
    while (!unsettled.isEmpty() && unsettled.element().batch().isSettled()) {
      unsettled.remove();
    }
    runs.releaseInnerLocks(strand);
    if (strand.holds.count() > 0 && (queue.isEmpty() || mustYield(target)) && !leave(target)) {
      return;
    }
    if (queue.isEmpty()) {
      stopWaiting(target);
    } else if (strand.holds.count() > 0 || enter(target)) {
      executors.ready(this);
    }
  }

  private boolean mustYield(Handle target) {
    Lock held = strand.holds.require(target).lock;
    return hasFailed() || (servedSinceEntry && (held.isRecalled() || held.next() != null));
  }

  private boolean hasFailed() {
    return strand.section.failure != null || strand.dependencies.failure() != null;
  }

  private boolean enter(Handle target) {
    servedSinceEntry = false;
    Lock awaited = target.lock;
    if (awaited != null && awaited.next() != null && awaited.next() != strand.waiter) {
      awaited.enqueue(
          strand.waiter, Mode.WRITE); // Unlike a thread, it must not pass those who sleep.
      return false;
    }
    try {
      return checks.finish(
          strand, checks.mayGoOn(strand) && sections.enter(strand, target, Mode.WRITE));
    } catch (HeapException e) {
      queue.forEach(this::decline);
      queue.clear();
      stopWaiting(target);
      return false;
    }
  }

  private void stopWaiting(Handle target) {
    sections.stopWaiting(strand, target);
    target.isServed = false;
    lock = null;
  }

  private boolean leave(Handle target) {
    Batch newest = strand.dependencies.newestUnsettled();
    if (newest != null) {
      newest.wakeWhenSettled(strand.waiter);
      return false;
    }
    try {
      return sections.release(strand, target, false);
    } catch (HeapException e) {
      return true; // It has let go. The stripe declines the calls of a run that failed.
    }
  }

  /** Returns false if the run must wait for the lease, or for room. */
  private boolean publish(Run run) {
    List<ServedCall> again = run.leftOver();
    try {
      if (runs.isVoid(strand)) { // Nothing has left, and the executor lets go of the lock next.
        again = Stream.concat(run.answered.stream(), again.stream()).toList();
      } else if (!run.answered.isEmpty()) {
        if (!runs.isReady(strand) || !publishNow(run)) {
          return false;
        }
      }
    } catch (HeapException e) {
      run.answered.forEach(this::decline);
    }
    ended = null;
    runs.end(strand);
    for (int i = again.size() - 1; i >= 0; i--) {
      queue.addFirst(again.get(i));
    }
    return true;
  }

  private void decline(ServedCall call) {
    executors.replies.decline(call.caller, call.number);
  }

  private boolean publishNow(Run run) {
    if (runs.needsBatch(run)) {
      EncodedBatch encoded = runs.encode(run);
      if (encoded == null) {
        return false;
      }
      Batch batch = runs.publish(strand, encoded);
      if (batch == null) {
        run.answered.forEach(this::decline);
        return true;
      }
      unsettled.add(new Unsettled(batch, run));
    } else {
      checks.finish(strand, true);
      executors.replies.sendAll(run.answers.toInput());
    }
    executors.served(run.answered.size());
    return true;
  }
}
