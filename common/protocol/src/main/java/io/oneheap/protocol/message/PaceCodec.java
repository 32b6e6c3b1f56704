package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;

/** Writes and reads {@link PaceMessages}. */
public final class PaceCodec {
  private static final int SPACE_FRAMES = Tags.PACE + 1;

  private PaceCodec() {}

  /** Writes what a server sends. */
  public interface ToNodeWriter extends PaceMessages.ToNode, MessageSink {
    @Override
    default void spaceFrames(long gapNanos) {
      begin(SPACE_FRAMES).writeVar(gapNanos);
    }
  }

  static void readToNode(int tag, Input in, PaceMessages.ToNode to) {
    if (tag != SPACE_FRAMES) {
      throw Tags.unknown(tag);
    }
    to.spaceFrames(in.readInt(PaceMessages.LONGEST_GAP_NANOS));
  }
}
