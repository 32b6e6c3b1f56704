package io.oneheap.node.api;

import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.sections.Lanes;
import io.oneheap.node.host.Breakdown;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Uses the {@link Lanes} on a real thread. As in a call on the engine, the thread first makes sure
 * of {@link StackRoom}, and an error after that is a {@link Breakdown}. Each method returns false
 * if the call must go through the engine.
 */
final class LaneCalls {
  private final Lanes lanes;
  private final Breakdown breakdown;

  LaneCalls(CoreRunner runner) {
    lanes = runner.core().lanes;
    breakdown = runner.breakdown();
  }

  boolean reenter(Strand strand, Handle lock, Mode mode) {
    if (strand.holds.count() == 0 || breakdown.hasHappened()) {
      return false;
    }
    StackRoom.forLock();
    return lanes.reenter(strand, lock, mode);
  }

  boolean enter(Strand strand, Handle lock, Mode mode) {
    StackRoom.forLock();
    try {
      return !breakdown.hasHappened() && lanes.enter(strand, lock, mode);
    } catch (Error e) {
      breakdown.cause(e);
      throw e;
    }
  }

  /** It has the room that taking the lock made sure of. Its caller sees to any error. */
  boolean leave(Strand strand, Handle lock, boolean mayHaveWritten) {
    return !breakdown.hasHappened() && lanes.leave(strand, lock, mayHaveWritten);
  }

  /** Returns null instead of false. After a breakdown, a draft may be half made. */
  @Nullable EncodedBatch prepare(Strand strand, Handle lock) {
    return breakdown.hasHappened() ? null : lanes.prepare(strand, lock);
  }

  boolean set(Strand strand, Handle handle, int slot, @Nullable Object value) {
    StackRoom.forCore();
    try {
      return !breakdown.hasHappened() && lanes.set(strand, handle, slot, value);
    } catch (Error e) {
      breakdown.cause(e);
      throw e;
    }
  }

  boolean splice(Strand strand, Handle handle, int index, int removed, int inserted) {
    StackRoom.forCore();
    try {
      return !breakdown.hasHappened() && lanes.splice(strand, handle, index, removed, inserted);
    } catch (Error e) {
      breakdown.cause(e);
      throw e;
    }
  }
}
