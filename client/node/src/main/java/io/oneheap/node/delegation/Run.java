package io.oneheap.node.delegation;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delegated calls on one lock, whose bodies one thread runs in a row and which are saved as one
 * batch. From one {@link CallExecutors#nextRun} to the next, that thread owns the run, and works as
 * its strand, which holds the lock.
 */
public final class Run {
  /**
   * No further body starts after this long, so that slow ones hold up neither answers nor waiters.
   */
  private static final long RUN_NANOS = 5_000_000;

  /** A call that this node was asked to serve. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Call(long caller, long number, @Nullable Object[] arguments, long arrivedNanos) {}

  final CallExecutor executor;
  final List<Call> calls;
  final Output answers = new Output();

  /** What the answers refer to must exist, and stay, until they are saved. */
  final List<@Nullable Object[]> results = new ArrayList<>();

  final List<Call> declined = new ArrayList<>(0);
  boolean undone;
  boolean takenBack;

  private final Strand strand;
  private final Handle lock;
  private final LongSupplier clock;
  private final long startNanos;
  private final Output parcel = new Output();

  Run(CallExecutor executor, Strand strand, Handle lock, List<Call> calls, LongSupplier clock) {
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.executor = executor;
    this.strand = strand;
    this.lock = lock;
    this.calls = calls;
  }

  public Strand strand() {
    return strand;
  }

  public Handle lock() {
    return lock;
  }

  /** Returns the next call's arguments, or null at the end. Each call is answered or declined. */
  public @Nullable Object @Nullable [] next() {
    boolean late = position() > 0 && clock.getAsLong() - startNanos > RUN_NANOS;
    return undone || late || position() == calls.size() ? null : calls.get(position()).arguments();
  }

  /** Answers with one or more slot values. If they are too large to send, it undoes the run. */
  public void answer(@Nullable Object... values) {
    parcel.clear();
    if (Parcels.write(parcel, values)) {
      Call call = calls.get(position());
      Answers.add(answers, call.caller(), call.number(), parcel.toInput());
      results.add(values);
    } else {
      undo();
    }
  }

  /** Leaves a call to its caller. Its body must not have started. */
  public void decline() {
    declined.add(calls.get(position()));
  }

  /** Declines a call whose body has started. All writes are dropped, so the others run again. */
  public void undo() {
    if (!undone && position() < calls.size()) {
      decline();
    }
    undone = true;
  }

  /** Returns the calls that a later run must serve. */
  List<Call> leftOver() {
    return undone
        ? calls.stream().filter(call -> !declined.contains(call)).toList()
        : calls.subList(position(), calls.size());
  }

  private int position() {
    return results.size() + declined.size();
  }
}
