package io.oneheap.stripe.moves;

import io.oneheap.protocol.Incarnations;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.MoveMessages;
import io.oneheap.stripe.commit.Clock;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.garbage.Cycles;
import io.oneheap.stripe.link.OtherStripes;
import io.oneheap.stripe.locks.LockTable;
import io.oneheap.stripe.locks.Tokens;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.moments.PastReader;
import io.oneheap.stripe.settings.ServerSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What moves use of the active's other features, during one view.
 *
 * @param members the live incarnations
 * @param detachNodes has the active hear and answer no more on its nodes' present connections
 */
public record Features(
    ServerSettings settings,
    SavedState saved,
    Appender log,
    Clock clock,
    Tokens tokens,
    OtherStripes others,
    LockTable locks,
    PastReader moments,
    Cycles cycles,
    Collection<MemberNode> members,
    Runnable detachNodes) {

  SavedPartitions partitions() {
    return saved.partitions();
  }

  void send(int stripe, Consumer<MoveMessages.ToPeer> message) {
    others.send(stripe, peer -> message.accept(peer.moves()));
  }

  /** Appends a record, and runs an action once it is applied. */
  void save(Consumer<Output> record, Runnable then) {
    log.afterConfirmation(then);
    log.append(record);
  }

  /** Returns a member that has no welcomed connection, or is about to expire. */
  Optional<MemberNode> absentMember() {
    return members.stream().filter(each -> each.stream() == null || !each.isLive()).findFirst();
  }

  /** Returns a number that is the same on two stripes if they have the same nodes. */
  long digestOfNodes() {
    return members.stream()
        .mapToLong(each -> HashCommon.mix(Incarnations.node(each.incarnation)))
        .sum();
  }
}
