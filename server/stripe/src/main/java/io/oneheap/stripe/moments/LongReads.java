package io.oneheap.stripe.moments;

import io.oneheap.store.past.Allowance;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.ArrayDeque;

/**
 * The reads of the past that take too long for a request's own turn. They share one slice of work
 * at the end of each pass, so however many there are, only their own callers wait. One is under way
 * at a time, which bounds their memory.
 */
final class LongReads {
  /** The work that a request may do in its own turn: some tens of microseconds. */
  static final int TURN_BYTES = 128 << 10;

  /** About a millisecond. */
  static final int SLICE_BYTES = 4 << 20;

  interface Read {
    /** Works until it has ended, which it returns, or has spent the allowance. */
    boolean advance(Allowance work);
  }

  private final Pipeline pipeline;
  private final ArrayDeque<Read> reads = new ArrayDeque<>();

  LongReads(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  void add(Read read) {
    reads.add(read);
  }

  void runSlice() {
    if (reads.isEmpty()) {
      return;
    }
    Allowance work = new Allowance(SLICE_BYTES);
    while (!reads.isEmpty() && !work.isSpent() && reads.element().advance(work)) {
      reads.remove();
    }
  }

  /** Has another pass follow without a wait, if any work is left. */
  void askForPass() {
    if (!reads.isEmpty()) {
      pipeline.toFront(() -> pipeline.toBack(() -> {})); // Only a task is sure to reach the back.
    }
  }
}
