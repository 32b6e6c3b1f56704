package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.net.Topology;

/** Writes and reads {@link MoveMessages}. */
public final class MoveCodec {
  private static final int BELIEVES = Tags.MOVE + 1;
  private static final int CALLS_ENDED = Tags.MOVE + 2;
  private static final int BATCHES_ENDED = Tags.MOVE + 3;
  private static final int TENURES = Tags.MOVE + 4;
  private static final int HOLD_CALLS = Tags.MOVE + 5;
  private static final int HOLD_BATCHES = Tags.MOVE + 6;
  private static final int GO_ON = Tags.MOVE + 7;
  private static final int MOVED = Tags.MOVE + 8;

  // Links between stripes have tags of their own.
  private static final int COMPARE = Tags.MOVE + 1;
  private static final int PROPOSE = Tags.MOVE + 2;
  private static final int CARRY = Tags.MOVE + 3;
  private static final int COPIED = Tags.MOVE + 4;
  private static final int FINISH = Tags.MOVE + 5;
  private static final int READY = Tags.MOVE + 6;
  private static final int REFUSE = Tags.MOVE + 7;
  private static final int ENDED = Tags.MOVE + 8;
  private static final int MOVED_GRANTS = Tags.MOVE + 9;

  private MoveCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends MoveMessages.ToStripe, MessageSink {
    @Override
    default void believes(Tenures tenures) {
      tenures.write(begin(BELIEVES));
    }

    @Override
    default void callsEnded(long tenure) {
      begin(CALLS_ENDED).writeVar(tenure);
    }

    @Override
    default void batchesEnded(long tenure) {
      begin(BATCHES_ENDED).writeVar(tenure);
    }
  }

  static void readToStripe(int tag, Input in, MoveMessages.ToStripe to) {
    switch (tag) {
      case BELIEVES -> to.believes(Tenures.read(in));
      case CALLS_ENDED -> to.callsEnded(in.readVar());
      case BATCHES_ENDED -> to.batchesEnded(in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends MoveMessages.ToNode, MessageSink {
    @Override
    default void tenures(Tenures tenures) {
      tenures.write(begin(TENURES));
    }

    @Override
    default void holdCalls(long tenure) {
      begin(HOLD_CALLS).writeVar(tenure);
    }

    @Override
    default void holdBatches(long tenure, int target) {
      begin(HOLD_BATCHES).writeVar(tenure).writeVar(target);
    }

    @Override
    default void goOn() {
      begin(GO_ON);
    }

    @Override
    default void moved(Tenures tenures) {
      tenures.write(begin(MOVED));
    }
  }

  static void readToNode(int tag, Input in, MoveMessages.ToNode to) {
    switch (tag) {
      case TENURES -> to.tenures(Tenures.read(in));
      case HOLD_CALLS -> to.holdCalls(in.readVar());
      case HOLD_BATCHES -> to.holdBatches(in.readVar(), in.readInt(Topology.MAX_STRIPES - 1));
      case GO_ON -> to.goOn();
      case MOVED -> to.moved(Tenures.read(in));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what one stripe sends to another. */
  public interface ToPeerWriter extends MoveMessages.ToPeer, MessageSink {
    @Override
    default void compare(Tenures tenures, boolean wantsAnswer) {
      tenures.write(begin(COMPARE)).writeBoolean(wantsAnswer);
    }

    @Override
    default void propose(
        long move, Partitions partitions, long storeBytes, long sentBytes, long pastFrom) {
      partitions
          .write(begin(PROPOSE).writeVar(move))
          .writeVar(storeBytes)
          .writeVar(sentBytes)
          .writeVar(pastFrom);
    }

    @Override
    default void carry(long move, long offset, Input bytes) {
      begin(CARRY).writeVar(move).writeVar(offset).writeSized(bytes);
    }

    @Override
    default void copied(long move, long savedBytes, boolean isSet, long nodes) {
      begin(COPIED).writeVar(move).writeVar(savedBytes).writeBoolean(isSet).writeVar(nodes);
    }

    @Override
    default void finish(long move, long sentBytes, long tenure) {
      begin(FINISH).writeVar(move).writeVar(sentBytes).writeVar(tenure);
    }

    @Override
    default void ready(long move, long tenure, long stamp) {
      begin(READY).writeVar(move).writeVar(tenure).writeVar(stamp);
    }

    @Override
    default void movedGrants(long move, long tenure, long node, Input grants) {
      begin(MOVED_GRANTS).writeVar(move).writeVar(tenure).writeFixed(node).writeSized(grants);
    }

    @Override
    default void refuse(long move, boolean isFull, String reason) {
      begin(REFUSE).writeVar(move).writeBoolean(isFull).writeText(reason);
    }

    @Override
    default void ended(long move, Tenures tenures) {
      tenures.write(begin(ENDED).writeVar(move));
    }
  }

  static void readToPeer(int tag, Input in, MoveMessages.ToPeer to) {
    switch (tag) {
      case COMPARE -> to.compare(Tenures.read(in), in.readBoolean());
      case PROPOSE ->
          to.propose(in.readVar(), Partitions.read(in), in.readVar(), in.readVar(), in.readVar());
      case CARRY -> to.carry(in.readVar(), in.readVar(), in.readSized());
      case COPIED -> to.copied(in.readVar(), in.readVar(), in.readBoolean(), in.readVar());
      case FINISH -> to.finish(in.readVar(), in.readVar(), in.readVar());
      case READY -> to.ready(in.readVar(), in.readVar(), in.readVar());
      case MOVED_GRANTS ->
          to.movedGrants(in.readVar(), in.readVar(), in.readFixed(), in.readSized());
      case REFUSE -> to.refuse(in.readVar(), in.readBoolean(), in.readText());
      case ENDED -> to.ended(in.readVar(), Tenures.read(in));
      default -> throw Tags.unknown(tag);
    }
  }
}
