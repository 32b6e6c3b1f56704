package io.oneheap.stripe.log;

import io.oneheap.protocol.Output;
import io.oneheap.replication.Replica;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The active's end of the log, during one view: appends records, and waits for them. */
public final class Appender {
  /** A log that has saved nothing for this long cannot be renewing leases in good time. */
  private static final long STALL_NANOS = 250_000_000;

  /** An idle stripe forces no more than one record in this time for all its nodes' renewals. */
  private static final long UPKEEP_NANOS = 10_000_000;

  private record Barrier(long record, Runnable action) {}

  private final Replica replica;
  private final Output buffer = new Output();
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private final SilenceTimer sinceProgress = new SilenceTimer();
  private long appended;
  private long applied;
  private long lastUrgentRecord;
  private long nanosSinceUpkeep = UPKEEP_NANOS;

  public Appender(Replica replica) {
    this.replica = replica;
  }

  public void append(Consumer<Output> record) {
    record.accept(buffer);
    replica.append(buffer.toInput());
    buffer.clear();
    appended++;
  }

  public long unsavedBytes() {
    return replica.unsavedBytes();
  }

  public void recordApplied() {
    applied++;
    sinceProgress.heard();
  }

  /**
   * Runs an action once a record appended from now on is saved. By then all earlier records are
   * applied, and a mirror has confirmed this view since now. If the view ends first, it never runs.
   */
  public void afterConfirmation(Runnable action) {
    lastUrgentRecord = appended + 1;
    afterSharedConfirmation(action);
  }

  /** Does {@link #afterConfirmation}, but may wait a little for others to share its record. */
  public void afterSharedConfirmation(Runnable action) {
    barriers.add(new Barrier(appended + 1, action));
  }

  /** Runs the actions that are due. Returns whether that, or those left, took a new record. */
  public boolean settle() {
    long before = appended;
    while (!barriers.isEmpty() && barriers.getFirst().record() <= applied) {
      barriers.removeFirst().action().run();
    }
    // While a record is on its way, another may well follow it and serve in place of a no-op.
    boolean isUrgent = lastUrgentRecord > applied;
    if (!barriers.isEmpty()
        && applied == appended
        && (isUrgent || nanosSinceUpkeep >= UPKEEP_NANOS)) {
      nanosSinceUpkeep = isUrgent ? nanosSinceUpkeep : 0;
      append(Records::noOp);
    }
    return appended > before;
  }

  /** Counts a tick, and returns whether records have been waiting with none being saved. */
  public boolean isStalledAfter(long elapsedNanos) {
    nanosSinceUpkeep += elapsedNanos;
    if (applied == appended) {
      sinceProgress.heard();
    }
    return sinceProgress.extend(elapsedNanos) >= STALL_NANOS;
  }

  /** Returns a stamp at or above all that the stripe had saved this long ago, in any view. */
  public long highestStamp(long agoNanos) {
    return replica.highestStamp(agoNanos);
  }
}
