package io.oneheap.stripe.delegation;

import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * Knows which nodes have just joined. Such a node is still compiling, so no hot lock is moved to it
 * from an older one. After a failover, all nodes are of one age.
 */
final class Newcomers {
  private static final long NEW_NANOS = 30_000_000_000L;

  /** Nodes that join within this time of each other are equally cold. */
  private static final long PEERS_NANOS = 10_000_000_000L;

  private final Long2ObjectMap<MemberNode> members;

  /** By incarnation: when it was first seen. */
  private final Long2LongOpenHashMap joined = new Long2LongOpenHashMap();

  Newcomers(Long2ObjectMap<MemberNode> members) {
    this.members = members;
  }

  boolean isNewBeside(MemberNode node, NodeStream holder, long nowNanos) {
    long since = joined.getOrDefault(node.incarnation, nowNanos);
    return nowNanos - since < NEW_NANOS
        && members.values().stream()
            .filter(member -> member.stream() == holder)
            .anyMatch(old -> since - joined.getOrDefault(old.incarnation, nowNanos) > PEERS_NANOS);
  }

  void tick(long nowNanos) {
    joined.keySet().retainAll(members.keySet());
    members.keySet().forEach((long incarnation) -> joined.putIfAbsent(incarnation, nowNanos));
  }
}
