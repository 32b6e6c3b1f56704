package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;

/** Writes and reads {@link HandOffMessages}. */
public final class HandOffCodec {
  /** An offer names at most this many batches. */
  public static final int MAX_BATCHES = 256;

  private static final int PASS_EARLY = Tags.HAND_OFF + 1;
  private static final int RELIED_ON = Tags.HAND_OFF + 2;
  private static final int HELD = Tags.HAND_OFF + 3;
  private static final int INHERIT = Tags.HAND_OFF + 4;
  private static final int INHERITED = Tags.HAND_OFF + 5;
  private static final int INHERITED_SAVED = Tags.HAND_OFF + 6;
  private static final int GRANT_IS_NEAR = Tags.HAND_OFF + 7;

  private HandOffCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends HandOffMessages.ToStripe, MessageSink {
    @Override
    default void passEarly(long lock, long[] batches) {
      Output out = begin(PASS_EARLY).writeVar(lock).writeVar(batches.length);
      for (long batch : batches) {
        out.writeVar(batch);
      }
    }

    @Override
    default void reliedOn(long era, long stamp) {
      begin(RELIED_ON).writeVar(era).writeVar(stamp);
    }
  }

  static void readToStripe(int tag, Input in, HandOffMessages.ToStripe to) {
    switch (tag) {
      case PASS_EARLY -> to.passEarly(Ids.read(in), readBatches(in));
      case RELIED_ON -> to.reliedOn(in.readVar(), in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }

  private static long[] readBatches(Input in) {
    long[] batches = new long[in.readCount(MAX_BATCHES)];
    for (int i = 0; i < batches.length; i++) {
      batches[i] = in.readVar();
    }
    return batches;
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends HandOffMessages.ToNode, MessageSink {
    @Override
    default void held(long lock, long batch, long stamp) {
      begin(HELD).writeVar(lock).writeVar(batch).writeVar(stamp);
    }

    @Override
    default void grantIsNear(long lock) {
      begin(GRANT_IS_NEAR).writeVar(lock);
    }

    @Override
    default void inherit(long stamp, Premises premises, Input changes) {
      premises.write(begin(INHERIT).writeVar(stamp)).writeSized(changes);
    }

    @Override
    default void inherited(long lock) {
      begin(INHERITED).writeVar(lock);
    }

    @Override
    default void inheritedSaved(long stamp) {
      begin(INHERITED_SAVED).writeVar(stamp);
    }
  }

  static void readToNode(int tag, Input in, HandOffMessages.ToNode to) {
    switch (tag) {
      case HELD -> to.held(Ids.read(in), in.readVar(), in.readVar());
      case GRANT_IS_NEAR -> to.grantIsNear(Ids.read(in));
      case INHERIT -> to.inherit(in.readVar(), Premises.read(in), in.readSized());
      case INHERITED -> to.inherited(Ids.read(in));
      case INHERITED_SAVED -> to.inheritedSaved(in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }
}
