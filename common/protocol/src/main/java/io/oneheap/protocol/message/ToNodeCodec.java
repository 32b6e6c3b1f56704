package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.net.Connection;

/** Writes and reads a server's messages to a node. Each feature has its own part. */
public final class ToNodeCodec extends FrameWriter
    implements ToNode,
        SessionCodec.ToNodeWriter,
        CommitCodec.ToNodeWriter,
        LockCodec.ToNodeWriter,
        HandOffCodec.ToNodeWriter,
        HolderCodec.ToNodeWriter,
        CopyCodec.ToNodeWriter,
        CoverCodec.ToNodeWriter,
        ResumeCodec.ToNodeWriter,
        WatchCodec.ToNodeWriter,
        DelegationCodec.ToNodeWriter,
        MomentCodec.ToNodeWriter,
        GarbageCodec.ToNodeWriter,
        PaceCodec.ToNodeWriter,
        MoveCodec.ToNodeWriter {
  public ToNodeCodec(Connection connection) {
    super(connection);
  }

  /** Reads one message and passes it on. */
  public static void read(Input in, ToNode to) {
    int tag = in.readByte();
    switch (Tags.feature(tag)) {
      case Tags.SESSION -> SessionCodec.readToNode(tag, in, to);
      case Tags.COMMIT -> CommitCodec.readToNode(tag, in, to);
      case Tags.LOCK -> LockCodec.readToNode(tag, in, to);
      case Tags.HAND_OFF -> HandOffCodec.readToNode(tag, in, to);
      case Tags.HOLDER -> HolderCodec.readToNode(tag, in, to);
      case Tags.COPY -> CopyCodec.readToNode(tag, in, to);
      case Tags.COVER -> CoverCodec.readToNode(tag, in, to);
      case Tags.RESUME -> ResumeCodec.readToNode(tag, in, to);
      case Tags.WATCH -> WatchCodec.readToNode(tag, in, to);
      case Tags.DELEGATION -> DelegationCodec.readToNode(tag, in, to);
      case Tags.MOMENT -> MomentCodec.readToNode(tag, in, to);
      case Tags.GARBAGE -> GarbageCodec.readToNode(tag, in, to);
      case Tags.PACE -> PaceCodec.readToNode(tag, in, to);
      case Tags.MOVE -> MoveCodec.readToNode(tag, in, to);
      default -> throw Tags.unknown(tag);
    }
  }
}
