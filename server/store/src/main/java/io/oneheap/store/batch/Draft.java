package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.BodySource;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.ScratchBody;

/**
 * One object, as a batch's steps so far leave it: a body, and the steps since.
 *
 * <p>A step takes ten times more Java heap here than in its batch. So once there are many, they are
 * carried out on a scratch copy, and the draft goes on from that.
 */
final class Draft {
  private static final int MIN_STEPS_PER_COPY = 1 << 16;

  /** Keeps the time of the copies in proportion to the steps. */
  private static final int COPIED_BYTES_PER_STEP = 128;

  final long id;
  final int type;
  final int hash;

  /** The array that holds the steps' values. */
  final byte[] batch;

  final boolean isStored;
  final int oldSize;

  /** Where the old body's values start. A packed body has none, so this is its end. */
  final int oldValuesOffset;

  BodySource origin;
  SlotFinder slots;
  StepFolder steps;
  private final Output buffer;

  Draft(long id, int type, int hash, BodySource old, byte[] batch, Output buffer) {
    this.id = id;
    this.type = type;
    this.hash = hash;
    this.batch = batch;
    this.buffer = buffer;
    origin = old;
    slots = new SlotFinder(old, buffer);
    steps = new StepFolder(slots.length());
    isStored = old instanceof Cell;
    oldSize = old.size();
    oldValuesOffset = slots.width() == Body.VALUES ? slots.offsetOf(0) : oldSize;
  }

  long leastBytes() {
    return (long) steps.length() * Math.max(1, slots.width());
  }

  /** Comes before each step. The two copies take turns. */
  void makeRoomForStep(ScratchBody one, ScratchBody other) {
    if (steps.count() >= MIN_STEPS_PER_COPY
        && steps.count() >= origin.size() / COPIED_BYTES_PER_STEP) {
      Rewrite soFar = new Rewrite(this);
      ScratchBody copy = origin.equals(one) ? other : one;
      copy.reset(soFar.size());
      soFar.writeAll(copy::write, buffer);
      origin = copy;
      slots = new SlotFinder(copy, buffer);
      steps = new StepFolder(slots.length());
    }
  }
}
