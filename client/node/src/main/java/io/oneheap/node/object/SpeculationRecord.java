package io.oneheap.node.object;

import java.util.concurrent.TimeUnit;

/**
 * How this node's speculations on one lock have fared. It decides only speed, so any thread may ask
 * it with no mutex.
 *
 * <p>The stripe judges the share of refusals, for all nodes. A node rests by itself only from long
 * rows of them, which a quiet lock may have, or runs that never leave.
 *
 * <p>Runs that overlap often share their fate. So of those that began in one <i>turn</i>, only the
 * first to end counts.
 */
public final class SpeculationRecord {
  /** This many refusals in a row are no trouble: the first runs may only bring fresh copies. */
  private static final int FREE_REFUSALS = 3;

  private static final int REFUSAL = 4;
  private static final int SUCCESS = -1;
  private static final int MAX_TROUBLE = 48;

  private static final long MIN_REST_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_REST_NANOS = TimeUnit.SECONDS.toNanos(64);
  private static final int REST_GROWTH = 4;

  /** This many successes earn a short rest again. */
  private static final int FORGIVEN_AFTER = 256;

  private int turn;
  private int trouble;
  private int refusalsInARow;
  private int successes;
  private long restNanos;
  private long restEndNanos;

  public int turn() {
    return turn;
  }

  public boolean isResting(long wallNanos) {
    return wallNanos < restEndNanos && restEndNanos - wallNanos <= MAX_REST_NANOS;
  }

  public void restFor(long nanos, long wallNanos) {
    restEndNanos = wallNanos + Math.min(nanos, MAX_REST_NANOS);
    trouble = 0;
    refusalsInARow = 0;
  }

  public void succeeded(int begunIn) {
    if (begunIn == turn) {
      turn++;
      refusalsInARow = 0;
      trouble = Math.max(0, trouble + SUCCESS);
      restNanos = ++successes == FORGIVEN_AFTER ? 0 : restNanos;
    }
  }

  /**
   * A rest ends at a multiple of its length, by the calendar, so that all nodes end theirs
   * together. One that began alone would find the lock taken by the others.
   */
  public void refused(int begunIn, long wallNanos) {
    if (begunIn != turn) {
      return;
    }
    turn++;
    trouble += ++refusalsInARow > FREE_REFUSALS ? REFUSAL : 0;
    if (trouble > MAX_TROUBLE) {
      trouble = 0;
      successes = 0;
      restNanos = Math.min(MAX_REST_NANOS, Math.max(MIN_REST_NANOS, REST_GROWTH * restNanos));
      restEndNanos = (Math.floorDiv(wallNanos, restNanos) + 1) * restNanos;
    }
  }
}
