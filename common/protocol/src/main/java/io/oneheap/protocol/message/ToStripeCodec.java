package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.net.Connection;

/** Writes and reads a node's messages to a server. Each feature has its own part. */
public final class ToStripeCodec extends FrameWriter
    implements ToStripe,
        SessionCodec.ToStripeWriter,
        CommitCodec.ToStripeWriter,
        LockCodec.ToStripeWriter,
        HandOffCodec.ToStripeWriter,
        HolderCodec.ToStripeWriter,
        CopyCodec.ToStripeWriter,
        CoverCodec.ToStripeWriter,
        ResumeCodec.ToStripeWriter,
        WatchCodec.ToStripeWriter,
        DelegationCodec.ToStripeWriter,
        MomentCodec.ToStripeWriter,
        GarbageCodec.ToStripeWriter,
        MoveCodec.ToStripeWriter {
  public ToStripeCodec(Connection connection) {
    super(connection);
  }

  /** Reads one message and passes it on. A batch's changes are left for the receiver to check. */
  public static void read(Input in, ToStripe to) {
    int tag = in.readByte();
    switch (Tags.feature(tag)) {
      case Tags.SESSION -> SessionCodec.readToStripe(tag, in, to);
      case Tags.COMMIT -> CommitCodec.readToStripe(tag, in, to);
      case Tags.LOCK -> LockCodec.readToStripe(tag, in, to);
      case Tags.HAND_OFF -> HandOffCodec.readToStripe(tag, in, to);
      case Tags.HOLDER -> HolderCodec.readToStripe(tag, in, to);
      case Tags.COPY -> CopyCodec.readToStripe(tag, in, to);
      case Tags.COVER -> CoverCodec.readToStripe(tag, in, to);
      case Tags.RESUME -> ResumeCodec.readToStripe(tag, in, to);
      case Tags.WATCH -> WatchCodec.readToStripe(tag, in, to);
      case Tags.DELEGATION -> DelegationCodec.readToStripe(tag, in, to);
      case Tags.MOMENT -> MomentCodec.readToStripe(tag, in, to);
      case Tags.GARBAGE -> GarbageCodec.readToStripe(tag, in, to);
      case Tags.MOVE -> MoveCodec.readToStripe(tag, in, to);
      default -> throw Tags.unknown(tag);
    }
  }
}
