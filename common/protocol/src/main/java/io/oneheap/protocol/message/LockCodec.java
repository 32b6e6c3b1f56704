package io.oneheap.protocol.message;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import java.util.List;

/** Writes and reads {@link LockMessages}. */
public final class LockCodec {
  private static final int CLAIM = Tags.LOCK + 1;
  private static final int ACQUIRE = Tags.LOCK + 2;
  private static final int PARTLY_SAVED = Tags.LOCK + 3;
  private static final int WITHDRAW = Tags.LOCK + 4;
  private static final int LEND = Tags.LOCK + 5;
  private static final int GIVE_BACK = Tags.LOCK + 6;
  private static final int PROBE = Tags.LOCK + 7;
  private static final int BUSY = Tags.LOCK + 8;
  private static final int GRANT = Tags.LOCK + 9;
  private static final int RECALL = Tags.LOCK + 10;
  private static final int LENT = Tags.LOCK + 11;
  private static final int GUESS = Tags.LOCK + 12;
  private static final int RECALL_IF_IDLE = Tags.LOCK + 13;
  private static final int TIME = Tags.LOCK + 14;
  private static final int SILENT_BLOCKS = Tags.LOCK + 15;

  private LockCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends LockMessages.ToStripe, MessageSink {
    @Override
    default void claim(long lock, Mode mode, long token) {
      begin(CLAIM).writeVar(lock).writeChoice(mode).writeVar(token);
    }

    @Override
    default void acquire(long lock, Mode mode, List<Want> wants) {
      Want.writeAll(begin(ACQUIRE).writeVar(lock).writeChoice(mode), wants);
    }

    @Override
    default void guess(long bucket) {
      begin(GUESS).writeVar(bucket);
    }

    @Override
    default void partlySaved(long lock, String site) {
      begin(PARTLY_SAVED).writeVar(lock).writeText(site);
    }

    @Override
    default void withdraw(long lock) {
      begin(WITHDRAW).writeVar(lock);
    }

    @Override
    default void lend(long lock, List<Want> wants) {
      Want.writeAll(begin(LEND).writeVar(lock), wants);
    }

    @Override
    default void giveBack(
        long lock, long token, Mode keep, long afterBatch, long stamp, Exposures exposed) {
      exposed.write(
          begin(GIVE_BACK)
              .writeVar(lock)
              .writeVar(token)
              .writeChoice(keep)
              .writeVar(afterBatch)
              .writeVar(stamp));
    }

    @Override
    default void silentBlocks(long lock, long nowMicros, Exposures blocks) {
      blocks.write(begin(SILENT_BLOCKS).writeVar(lock).writeVar(nowMicros));
    }

    @Override
    default void probe(long lock, int number) {
      begin(PROBE).writeVar(lock).writeVar(number);
    }

    @Override
    default void busy(long lock, long ticket) {
      begin(BUSY).writeVar(lock).writeVar(ticket);
    }
  }

  static void readToStripe(int tag, Input in, LockMessages.ToStripe to) {
    switch (tag) {
      case CLAIM -> to.claim(Ids.read(in), Mode.read(in), in.readVar());
      case ACQUIRE -> to.acquire(Ids.read(in), Mode.read(in), Want.readAll(in));
      case GUESS -> to.guess(Ids.read(in));
      case PARTLY_SAVED -> to.partlySaved(Ids.read(in), in.readText());
      case WITHDRAW -> to.withdraw(Ids.read(in));
      case LEND -> to.lend(Ids.read(in), Want.readAll(in));
      case GIVE_BACK ->
          to.giveBack(
              Ids.read(in),
              in.readVar(),
              Mode.read(in),
              in.readVar(),
              in.readVar(),
              Exposures.read(in));
      case SILENT_BLOCKS -> to.silentBlocks(Ids.read(in), in.readVar(), Exposures.read(in));
      case PROBE -> to.probe(Ids.read(in), in.readInt(Integer.MAX_VALUE));
      case BUSY -> to.busy(Ids.read(in), in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends LockMessages.ToNode, MessageSink {
    @Override
    default void grant(long lock, Mode mode, long token, long stamp, Exposures exposed) {
      exposed.write(begin(GRANT).writeVar(lock).writeChoice(mode).writeVar(token).writeVar(stamp));
    }

    @Override
    default void silentBlocks(long lock, Exposures blocks) {
      blocks.write(begin(SILENT_BLOCKS).writeVar(lock));
    }

    @Override
    default void time(long micros) {
      begin(TIME).writeVar(micros);
    }

    @Override
    default void recall(long lock, Mode keep) {
      begin(RECALL).writeVar(lock).writeChoice(keep);
    }

    @Override
    default void recallIfIdle(long lock) {
      begin(RECALL_IF_IDLE).writeVar(lock);
    }

    @Override
    default void lent(long lock) {
      begin(LENT).writeVar(lock);
    }

    @Override
    default void probe(long lock, long ticket) {
      begin(PROBE).writeVar(lock).writeVar(ticket);
    }

    @Override
    default void busy(long lock, int number) {
      begin(BUSY).writeVar(lock).writeVar(number);
    }
  }

  static void readToNode(int tag, Input in, LockMessages.ToNode to) {
    switch (tag) {
      case GRANT ->
          to.grant(Ids.read(in), Mode.read(in), in.readVar(), in.readVar(), Exposures.read(in));
      case SILENT_BLOCKS -> to.silentBlocks(in.readVar(), Exposures.read(in));
      case TIME -> to.time(in.readVar());
      case RECALL -> to.recall(Ids.read(in), Mode.read(in));
      case RECALL_IF_IDLE -> to.recallIfIdle(Ids.read(in));
      case LENT -> to.lent(Ids.read(in));
      case PROBE -> to.probe(Ids.read(in), in.readVar());
      case BUSY -> to.busy(Ids.read(in), in.readInt(Integer.MAX_VALUE));
      default -> throw Tags.unknown(tag);
    }
  }
}
