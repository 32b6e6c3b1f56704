package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.LineOrder;
import io.oneheap.node.section.ServedWrites;
import io.oneheap.node.section.ShippedBody;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.CallersReads;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.Shipment;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls on one lock, whose bodies one thread runs in a row and which are saved as one batch. From
 * one {@link CallExecutors#nextRun} to the next, that thread owns the run, and works as its strand,
 * which holds the lock.
 *
 * <p>Each call that {@link #next} returns is answered, sent back or undone before the next.
 */
public final class Run {
  /**
   * No further body starts after this long, so that slow ones hold up neither answers nor waiters.
   */
  private static final long RUN_NANOS = 5_000_000;

  // A run is full with this many calls, or this many bytes of their answers and carried drafts.
  private static final int FULL_CALLS = 1024;
  private static final int FULL_BYTES = 8 << 20;

  final CallExecutor executor;
  final RunAnswers answers;
  final List<ServedCall> answered;

  /** What the answers refer to must exist, and stay, until they are saved. */
  final List<@Nullable Object[]> results;

  /** The locks of the callers whose calls have written. */
  final Set<Origin.Holding> holdings;

  /** Their write locks. Nobody checks that a caller which only reads still has its own. */
  final Set<Long> writersLocks;

  boolean takenBack;

  /** Whether a run has lately conflicted, so that each call is checked by itself first. */
  boolean isWary;

  /** Whether a body that waited would hold up other calls. */
  boolean hasCompany;

  private final Strand strand;
  private final Handle lock;
  private final List<ServedCall> calls;
  private final RunBatches batches;
  private final Memberships memberships;
  private final LongSupplier clock;
  private final long startNanos;

  /**
   * What the present call has read, if its caller could go on to write, or has to wait for some.
   */
  private final Long2LongMap reads = new Long2LongLinkedOpenHashMap(4);

  private Executor core = Runnable::run;
  private int position;
  private boolean isInCall;
  private long writesBefore;

  /** What {@link RunBatches#doubtsOf} has last returned. */
  private @Nullable List<Unseen> doubts;

  /** Set when the strand has lost its lock or an earlier run, which voids all its work. */
  private boolean isVoid;

  /** It goes on from where {@code unsent} has ended, if there is one. */
  Run(
      CallExecutor executor,
      Strand strand,
      Handle lock,
      List<ServedCall> calls,
      @Nullable Run unsent,
      RunBatches batches,
      Memberships memberships,
      LongSupplier clock) {
    this.answers = unsent == null ? new RunAnswers(memberships) : unsent.answers;
    this.answered = unsent == null ? new ArrayList<>() : unsent.answered;
    this.results = unsent == null ? new ArrayList<>() : unsent.results;
    this.holdings = unsent == null ? new LinkedHashSet<>() : unsent.holdings;
    this.writersLocks = unsent == null ? new LinkedHashSet<>() : unsent.writersLocks;
    this.executor = executor;
    this.strand = strand;
    this.lock = lock;
    this.calls = calls;
    this.batches = batches;
    this.memberships = memberships;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
  }

  /** Says how the run's thread makes a call on the core, if not directly. */
  public void callCoreWith(Executor calling) {
    core = calling;
  }

  public Strand strand() {
    return strand;
  }

  public Handle lock() {
    return lock;
  }

  /** Returns whether the present call is a shipped section. */
  public boolean isShipped() {
    return strand.shipped != null;
  }

  /** Returns whether the present call comes from this node. */
  public boolean isOwnCall() {
    ServedCall call = calls.get(position);
    return call.caller == call.membership.id();
  }

  /**
   * Begins the next call and returns its arguments, or null at the end. A shipped call's strand
   * then has its caller's drafts and locks.
   */
  public @Nullable Object @Nullable [] next() {
    while (!isVoid && position < calls.size()) {
      long nowNanos = clock.getAsLong();
      if (position > 0 && (nowNanos - startNanos > RUN_NANOS || isFull())) {
        break;
      }
      ServedCall call = calls.get(position);
      if (!call.begin()) {
        position++;
      } else if (begin(call, nowNanos)) {
        return call.arguments;
      }
      undo();
    }
    return null;
  }

  boolean isFull() {
    return answered.size() >= FULL_CALLS
        || answers.bytes() >= FULL_BYTES
        || strand.holds.count() > InnerLocks.RUN_LOCKS;
  }

  private boolean begin(ServedCall call, long nowNanos) {
    isInCall = true;
    strand.readView().serve(call.floor());
    strand.drafts.beginUndoable();
    strand.askedAboutOtherLock = false;
    Shipment shipment = call.shipment;
    if (shipment != null) {
      ShippedBody body = new ShippedBody(lock, shipment.locks(), nowNanos);
      strand.shipped = body;
      if (!call.fetched.isEmpty()) {
        body.fetched.addAll(call.fetched);
      }
      if (shipment.drafts().hasRemaining() || call.fetcher != null) {
        core.execute(() -> batches.prepare(strand, call));
      }
      body.hasCompany = hasCompany && CallQueue.mayAwaitAgain(call);
    }
    reads.clear();
    strand.reads.reportTo(call.goesOn || !call.origin.unsaved().isEmpty() ? reads : null);
    writesBefore = strand.writes().count();
    return !isStopped();
  }

  private boolean isStopped() {
    return strand.section.failure != null
        || strand.writes().refusal() != null
        || strand.askedAboutOtherLock
        || (strand.shipped != null && strand.shipped.trap != null);
  }

  /** Takes what prints the present section's lines here. See {@link KeptLines}. */
  public void keepLines(Runnable lines) {
    Objects.requireNonNull(strand.shipped).lines = lines;
  }

  /** Answers with one or more slot values, unless the body was stopped or they are too large. */
  public void answer(@Nullable Object... values) {
    ServedCall call = calls.get(position);
    ShippedBody body = strand.shipped;
    if (isStopped() || (body != null && body.isInsideAny())) {
      sendBack("leaves a lock held");
      return;
    } else if (!reads.isEmpty() && !Collections.disjoint(reads.keySet(), call.origin.unsaved())) {
      sendBack(null, "reads what a block on its caller's node has yet to save");
      return;
    } else if (body != null && !canOrder(body.lineOrder(), call)) {
      sendBack("logs, and takes another lock whose order its lines could not keep");
      return;
    } else if (!call.goesOn) {
      reads.clear();
    }
    boolean wrote = strand.writes().count() != writesBefore;
    if (wrote && isWary && setAsideIfDoubtful(call)) {
      return;
    }
    if (!answers.add(call, body, wrote ? strand.drafts : null, reads, values)) {
      sendBack("hands back too much");
      return;
    }
    if (wrote) {
      noteWrites(call, strand.reads.servedWrites);
    }
    if (wrote || !strand.drafts.hasUndoable()) {
      strand.drafts.keepUndoable();
    } else {
      core.execute(() -> batches.undoCall(strand)); // Its caller keeps its drafts.
    }
    call.lines = wrote && body != null ? body.lines : null;
    answered.add(call);
    if (wrote) {
      holdings.addAll(call.origin.locks());
      writersLocks.addAll(call.callersLocks);
    }
    results.add(values);
    end();
  }

  /** Does {@link #answer}, but undoes the call's writes. Its caller keeps its drafts. */
  public void answerWithoutWrites(@Nullable Object... values) {
    writesBefore = strand.writes().count();
    answer(values);
  }

  /** Another stripe's grant could reach the caller's node ahead of the answer. */
  private boolean canOrder(LineOrder order, ServedCall call) {
    return order.isEmpty()
        || (call.membership.level() >= Release.SECOND_LEVEL
            && order.locks().allMatch(inner -> memberships.of(inner.id()) == call.membership));
  }

  /** Undoes the present call, and returns true, if its writes could have the run refused. */
  private boolean setAsideIfDoubtful(ServedCall call) {
    ServedWrites writes = new ServedWrites();
    noteWrites(call, writes);
    if (writes.isEmpty()) {
      return false;
    }
    core.execute(() -> doubts = batches.doubtsOf(strand, writes));
    List<Unseen> found = doubts;
    if (found == null) {
      undoThen(() -> Replies.refuse(call, DoubtfulCalls.CONFLICT));
    } else if (!found.isEmpty() && !call.wasDoubted) {
      undoThen(() -> executor.doubt(lock, call, found));
    }
    return !isInCall;
  }

  private void noteWrites(ServedCall call, ServedWrites served) {
    if (call.shipment != null) {
      served.unseen.addAll(call.shipment.unseen());
    }
    if (!call.origin.reads().equals(CallersReads.NONE)) {
      strand.drafts.forEachUndoable(
          (handle, edit) ->
              served.add(
                  handle,
                  edit.undoableSlots(),
                  call.origin.reads().of(handle.id(), call.callersLocks)));
    }
  }

  /** Leaves the present call to its caller, because this node cannot run it. */
  public void decline() {
    sendBackWithLock("would meet a node that lacks its code");
  }

  /** Does {@link #sendBack} for a lack of this node's. The caller's then serves the lock. */
  public void sendBackWithLock(String cause) {
    calls.get(position).isHoldersFault = true;
    sendBack(cause);
  }

  /** Undoes the present call, if there is one, and leaves it to its caller. */
  public void undo() {
    if (isInCall) {
      sendBack("fails on the lock's holder");
    }
  }

  /**
   * Undoes the present call alone, and tells a shipped one's caller why. If the node has trapped
   * the body, that cause wins, and the call may be tried again.
   */
  public void sendBack(String cause) {
    sendBack(strand.shipped, cause);
  }

  /** With no {@code body}, the call is only declined, and its section may be shipped again. */
  private void sendBack(@Nullable ShippedBody body, String cause) {
    ServedCall call = calls.get(position);
    undoThen(() -> executor.sendBack(call, body, cause));
  }

  /** Undoes the present call, and has the core deal with it, unless the whole run is void. */
  private void undoThen(Runnable dealing) {
    core.execute(
        () -> {
          isVoid = !batches.undoCall(strand);
          if (!isVoid) {
            dealing.run();
          }
        });
    end();
    position -= isVoid ? 1 : 0;
  }

  private void end() {
    strand.shipped = null;
    strand.reads.reportTo(null);
    isInCall = false;
    position++;
  }

  /** Returns the calls that have not begun. */
  List<ServedCall> leftOver() {
    return calls.subList(position, calls.size());
  }
}
