package io.oneheap.stripe.session;

import io.oneheap.protocol.Participant;
import io.oneheap.protocol.message.CycleMessages;
import io.oneheap.protocol.message.MoveMessages;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.stripe.log.PartId;

/**
 * Passes each message from another stripe's active to its feature in the {@link ActiveView}.
 *
 * @param from the index of that stripe
 */
public record PeerSession(ActiveView active, int from) implements ToPeer {
  @Override
  public void ask(Participant asker, Participant asked, boolean bars) {
    // An answer would bar a part that is only slow. The other stripe asks again. But one with a
    // ticket may never be sent.
    if (Participant.isTicket(asked.number())
        || !active.admissions.isArriving(asked.incarnation(), asked.number())) {
      active.resolver.asked(from, asker, PartId.of(asked), bars);
    }
  }

  @Override
  public void voted(Participant asker, long vote) {
    active.resolver.voted(from, PartId.of(asker), vote);
  }

  @Override
  public void settled(Participant asker, long stamp) {
    active.resolver.settled(from, PartId.of(asker), stamp);
  }

  @Override
  public CycleMessages cycles() {
    return active.cycles.from(from);
  }

  @Override
  public MoveMessages.ToPeer moves() {
    return active.moves.from(from);
  }
}
