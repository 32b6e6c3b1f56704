package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;

/** Writes and reads {@link CycleMessages}. */
public final class CycleCodec {
  private static final int WANT_CYCLE = Tags.GARBAGE + 1;
  private static final int POLL = Tags.GARBAGE + 2;
  private static final int POLLED = Tags.GARBAGE + 3;
  private static final int ABANDON = Tags.GARBAGE + 4;
  private static final int KEEP = Tags.GARBAGE + 5;
  private static final int ASK_MAPS = Tags.GARBAGE + 6;
  private static final int LIVE_MAPS = Tags.GARBAGE + 7;
  private static final int ASK_VERDICT = Tags.GARBAGE + 8;
  private static final int VERDICT = Tags.GARBAGE + 9;

  private CycleCodec() {}

  /** Writes what one stripe sends to another. */
  public interface Writer extends CycleMessages, MessageSink {
    @Override
    default void wantCycle() {
      begin(WANT_CYCLE);
    }

    @Override
    default void poll(long cycle, Step step) {
      begin(POLL).writeVar(cycle).writeChoice(step);
    }

    @Override
    default void polled(
        long cycle, long marks, boolean hasDoubts, boolean isHeldUp, boolean doubtsStand) {
      begin(POLLED)
          .writeVar(cycle)
          .writeVar(marks)
          .writeBoolean(hasDoubts)
          .writeBoolean(isHeldUp)
          .writeBoolean(doubtsStand);
    }

    @Override
    default void abandon(long cycle) {
      begin(ABANDON).writeVar(cycle);
    }

    @Override
    default void keep(long cycle, boolean held, long[] ids) {
      Ids.writeAll(begin(KEEP).writeVar(cycle).writeBoolean(held), ids);
    }

    @Override
    default void askMaps(long cycle, long[] maps) {
      Ids.writeAll(begin(ASK_MAPS).writeVar(cycle), maps);
    }

    @Override
    default void liveMaps(long cycle, long[] maps) {
      Ids.writeAll(begin(LIVE_MAPS).writeVar(cycle), maps);
    }

    @Override
    default void askVerdict(long cycle) {
      begin(ASK_VERDICT).writeVar(cycle);
    }

    @Override
    default void verdict(long cycle, boolean condemns) {
      begin(VERDICT).writeVar(cycle).writeBoolean(condemns);
    }
  }

  static void read(int tag, Input in, CycleMessages to) {
    switch (tag) {
      case WANT_CYCLE -> to.wantCycle();
      case POLL -> to.poll(in.readVar(), in.readChoice(CycleMessages.Step.values()));
      case POLLED ->
          to.polled(
              in.readVar(), in.readVar(), in.readBoolean(), in.readBoolean(), in.readBoolean());
      case ABANDON -> to.abandon(in.readVar());
      case KEEP -> to.keep(in.readVar(), in.readBoolean(), Ids.readAll(in));
      case ASK_MAPS -> to.askMaps(in.readVar(), Ids.readAll(in));
      case LIVE_MAPS -> to.liveMaps(in.readVar(), Ids.readAll(in));
      case ASK_VERDICT -> to.askVerdict(in.readVar());
      case VERDICT -> to.verdict(in.readVar(), in.readBoolean());
      default -> throw Tags.unknown(tag);
    }
  }
}
