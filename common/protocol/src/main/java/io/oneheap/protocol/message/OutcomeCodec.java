package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Participant;

/** Writes and reads {@link OutcomeMessages}. */
public final class OutcomeCodec {
  private static final int ASK = Tags.COMMIT + 1;
  private static final int VOTED = Tags.COMMIT + 2;
  private static final int SETTLED = Tags.COMMIT + 3;

  private OutcomeCodec() {}

  /** Writes what one stripe sends to another. */
  public interface Writer extends OutcomeMessages, MessageSink {
    @Override
    default void ask(Participant asker, Participant asked, boolean bars) {
      asked.write(asker.write(begin(ASK))).writeBoolean(bars);
    }

    @Override
    default void voted(Participant asker, long vote) {
      asker.write(begin(VOTED)).writeVar(vote);
    }

    @Override
    default void settled(Participant asker, long stamp) {
      asker.write(begin(SETTLED)).writeVar(stamp);
    }
  }

  static void read(int tag, Input in, OutcomeMessages to) {
    switch (tag) {
      case ASK -> to.ask(Participant.read(in), Participant.read(in), in.readBoolean());
      case VOTED -> to.voted(Participant.read(in), in.readVar());
      case SETTLED -> to.settled(Participant.read(in), in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }
}
