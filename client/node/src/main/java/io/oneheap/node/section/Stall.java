package io.oneheap.node.section;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Whether one strand's call is waiting, and since when. */
public final class Stall {
  /** What a call waits for. */
  public enum Cause {
    LOCK,
    FETCH,
    SAVE,
    OTHER
  }

  /** Set once the wait has begun. The whole wait counts under the last cause. */
  public Cause cause = Cause.OTHER;

  /** Set during a timed or interruptible call. */
  public @Nullable Patience patience;

  /** That of the timed call before which the strand is saving its additions. */
  public @Nullable Patience limitOfAdditions;

  /** Tells a writer that waits for readers whether to stop, and let an atomic body pass. */
  public @Nullable BooleanSupplier givesWay;

  /** Whether the waiting call has an answer to give if a stripe stops serving or falls silent. */
  public boolean endsWithService;

  /** The set of stripes that its batch needs, if a move has held that back. */
  public long heldBatchStripes;

  /** When its time limit began to count. */
  long limitFromNanos;

  boolean waiting;
  boolean isPrograms;
  long sinceNanos;

  /** Its place in the list of {@link Stalls}, while it waits. */
  int place;

  public boolean isWaiting() {
    return waiting;
  }

  /** Returns false for OneHeap's own threads, some of which wait for a lock by design. */
  public boolean isPrograms() {
    return isPrograms;
  }

  public long sinceNanos() {
    return sinceNanos;
  }
}
