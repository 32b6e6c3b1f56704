package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;

/** Writes and reads {@link GarbageMessages}. */
public final class GarbageCodec {
  private static final int HOLDS = Tags.GARBAGE + 1;
  private static final int REPORT = Tags.GARBAGE + 2;
  private static final int UNREACHABLE = Tags.GARBAGE + 3;
  private static final int REVALIDATE = Tags.GARBAGE + 4;
  private static final int COLLECTED = Tags.GARBAGE + 5;
  private static final int FILLED = Tags.GARBAGE + 6;

  private GarbageCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends GarbageMessages.ToStripe, MessageSink {
    @Override
    default void holds(long cycle, long[] ids, boolean more) {
      Ids.writeAll(begin(HOLDS).writeVar(cycle), ids).writeBoolean(more);
    }

    @Override
    default void revalidate(long[] ids) {
      Ids.writeAll(begin(REVALIDATE), ids);
    }
  }

  static void readToStripe(int tag, Input in, GarbageMessages.ToStripe to) {
    switch (tag) {
      case HOLDS -> to.holds(in.readVar(), Ids.readAll(in), in.readBoolean());
      case REVALIDATE -> to.revalidate(Ids.readAll(in));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends GarbageMessages.ToNode, MessageSink {
    @Override
    default void report(long cycle, int pieceIds, long gainBytes) {
      begin(REPORT).writeVar(cycle).writeVar(pieceIds).writeVar(gainBytes);
    }

    @Override
    default void unreachable(long[] ids) {
      Ids.writeAll(begin(UNREACHABLE), ids);
    }

    @Override
    default void collected(long[] ids) {
      Ids.writeAll(begin(COLLECTED), ids);
    }

    @Override
    default void filled(int percent) {
      begin(FILLED).writeVar(percent);
    }
  }

  static void readToNode(int tag, Input in, GarbageMessages.ToNode to) {
    switch (tag) {
      case REPORT -> to.report(in.readVar(), in.readInt(Limits.IDS_PER_MESSAGE), in.readVar());
      case UNREACHABLE -> to.unreachable(Ids.readAll(in));
      case COLLECTED -> to.collected(Ids.readAll(in));
      case FILLED -> to.filled(in.readInt(100));
      default -> throw Tags.unknown(tag);
    }
  }
}
