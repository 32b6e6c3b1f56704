package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;

/** Writes and reads {@link HolderMessages}. */
public final class HolderCodec {
  private static final int WHO_HOLDS = Tags.HOLDER + 1;
  private static final int HOLD_DESCRIBED = Tags.HOLDER + 2;
  private static final int DESCRIBE_HOLD = Tags.HOLDER + 3;
  private static final int HELD_BY = Tags.HOLDER + 4;

  private HolderCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends HolderMessages.ToStripe, MessageSink {
    @Override
    default void whoHolds(long lock) {
      begin(WHO_HOLDS).writeVar(lock);
    }

    @Override
    default void holdDescribed(long lock, long asker, String description) {
      begin(HOLD_DESCRIBED).writeVar(lock).writeFixed(asker).writeText(description);
    }
  }

  static void readToStripe(int tag, Input in, HolderMessages.ToStripe to) {
    switch (tag) {
      case WHO_HOLDS -> to.whoHolds(Ids.read(in));
      case HOLD_DESCRIBED -> to.holdDescribed(Ids.read(in), in.readFixed(), in.readText());
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends HolderMessages.ToNode, MessageSink {
    @Override
    default void describeHold(long lock, long asker) {
      begin(DESCRIBE_HOLD).writeVar(lock).writeFixed(asker);
    }

    @Override
    default void heldBy(long lock, String node, String description) {
      begin(HELD_BY).writeVar(lock).writeText(node).writeText(description);
    }
  }

  static void readToNode(int tag, Input in, HolderMessages.ToNode to) {
    switch (tag) {
      case DESCRIBE_HOLD -> to.describeHold(Ids.read(in), in.readFixed());
      case HELD_BY -> to.heldBy(Ids.read(in), in.readText(), in.readText());
      default -> throw Tags.unknown(tag);
    }
  }
}
