package io.oneheap.node.object;

import io.oneheap.protocol.Mode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The part of a {@link Lock} that counts its holders, and says whether its <i>lane</i> is open.
 *
 * <p>While the lane is open, one thread at a time takes the lock, and leaves it, by a
 * compare-and-set with no mutex. The engine closes the lane before it counts the holders or changes
 * the lock. A thread that is inside is then a holder like any other, and leaves through the engine.
 */
public abstract class LockWord {
  private static final int OPEN_TO_READ = 1;
  private static final int OPEN_TO_BOTH = 3;
  private static final int HOLDERS_SHIFT = 2;
  private static final VarHandle WORD = Fields.find(MethodHandles.lookup(), "word", int.class);

  /** The number of readers, or -1 for a writer, above the bits that say what the lane admits. */
  private volatile int word;

  // What threads have left behind through the lane. Only the lock's sole holder writes these, so
  // the engine, which may close the lane at that very time, has fields of its own.
  long laneStamp;
  long laneReadersStamp;
  long laneLeftAt;

  LockWord() {}

  /** Never false while any strand holds the lock. Any thread may ask. */
  public boolean isHeld() {
    return word >> HOLDERS_SHIFT != 0;
  }

  public boolean isLaneOpen() {
    return (word & OPEN_TO_READ) != 0;
  }

  /** Takes the lock if it is free and its lane admits this mode. Any thread may call this. */
  public boolean enterLane(Mode mode) {
    int seen = word;
    return (seen == OPEN_TO_BOTH || (seen == OPEN_TO_READ && mode == Mode.READ))
        && WORD.compareAndSet(this, seen, seen | (mode == Mode.WRITE ? -1 : 1) << HOLDERS_SHIFT);
  }

  /**
   * Leaves the lock if its lane is open. Its holder may call this with no mutex.
   *
   * @param floor what the holder has seen
   * @param now the node's count of changes
   */
  public boolean leaveLane(Mode mode, long floor, long now) {
    int seen = word;
    if ((seen & OPEN_TO_READ) == 0) {
      return false;
    } else if (mode == Mode.WRITE) {
      laneStamp = Math.max(laneStamp, floor);
      laneLeftAt = now;
    } else {
      laneReadersStamp = Math.max(laneReadersStamp, floor);
    }
    return WORD.compareAndSet(this, seen, seen & OPEN_TO_BOTH);
  }

  public void closeLane() {
    if (isLaneOpen()) {
      WORD.getAndBitwiseAnd(this, ~OPEN_TO_BOTH);
    }
  }

  /** Opens the lane for what a grant covers, unless several threads are inside. */
  void openLane(Mode granted) {
    int seen = word;
    if ((seen & OPEN_TO_READ) == 0 && seen >> HOLDERS_SHIFT <= 1) {
      WORD.setRelease(this, seen | (granted == Mode.WRITE ? OPEN_TO_BOTH : OPEN_TO_READ));
    }
  }

  /** Returns the number of readers, or -1 for a writer. It closes the lane, so that stays true. */
  int holders() {
    closeLane();
    return word >> HOLDERS_SHIFT;
  }

  /** The lane must be closed. */
  void holders(int count) {
    WORD.setRelease(this, count << HOLDERS_SHIFT);
  }
}
