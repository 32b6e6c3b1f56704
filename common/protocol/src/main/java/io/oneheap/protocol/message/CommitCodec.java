package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Refusal;

/** Writes and reads {@link CommitMessages}. */
public final class CommitCodec {
  private static final int BATCH = Tags.COMMIT + 1;
  private static final int SAVED = Tags.COMMIT + 2;
  private static final int REFUSED = Tags.COMMIT + 3;

  private CommitCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends CommitMessages.ToStripe, MessageSink {
    @Override
    default void batch(long number, long confirmed, Premises premises, Input changes) {
      premises
          .write(begin(BATCH).writeVar(number).writeVar(number - confirmed))
          .writeSized(changes);
    }
  }

  static void readToStripe(int tag, Input in, CommitMessages.ToStripe to) {
    switch (tag) {
      case BATCH -> {
        long number = in.readVar();
        to.batch(number, number - in.readVar(), Premises.read(in), in.readSized());
      }
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends CommitMessages.ToNode, MessageSink {
    @Override
    default void saved(long number, long stamp) {
      begin(SAVED).writeVar(number).writeVar(stamp);
    }

    @Override
    default void refused(long number, Refusal reason) {
      begin(REFUSED).writeVar(number).writeChoice(reason);
    }
  }

  static void readToNode(int tag, Input in, CommitMessages.ToNode to) {
    switch (tag) {
      case SAVED -> to.saved(in.readVar(), in.readVar());
      case REFUSED -> to.refused(in.readVar(), Refusal.read(in));
      default -> throw Tags.unknown(tag);
    }
  }
}
