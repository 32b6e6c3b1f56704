package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;

/** Writes and reads {@link WatchMessages}. */
public final class WatchCodec {
  private static final int WATCH = Tags.WATCH + 1;
  private static final int UNWATCH = Tags.WATCH + 2;
  private static final int CHANGED = Tags.WATCH + 3;

  private WatchCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends WatchMessages.ToStripe, MessageSink {
    @Override
    default void watch(long id, long stamp) {
      begin(WATCH).writeVar(id).writeSigned(stamp);
    }

    @Override
    default void unwatch(long id) {
      begin(UNWATCH).writeVar(id);
    }
  }

  static void readToStripe(int tag, Input in, WatchMessages.ToStripe to) {
    switch (tag) {
      case WATCH -> to.watch(Ids.read(in), in.readSigned());
      case UNWATCH -> to.unwatch(Ids.read(in));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends WatchMessages.ToNode, MessageSink {
    @Override
    default void changed(long id, long stamp) {
      begin(CHANGED).writeVar(id).writeVar(stamp);
    }
  }

  static void readToNode(int tag, Input in, WatchMessages.ToNode to) {
    if (tag != CHANGED) {
      throw Tags.unknown(tag);
    }
    to.changed(Ids.read(in), in.readVar());
  }
}
