package io.oneheap.stripe.garbage;

import io.oneheap.protocol.MalformedException;
import io.oneheap.store.garbage.Marking;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/** Asks each live incarnation, once in a cycle, for the ids that it holds, and marks them. */
final class HeldIdReports {
  @SuppressWarnings("ArrayRecordComponent")
  private record Piece(MemberNode member, long[] ids, boolean more) {}

  private final Collection<MemberNode> members;
  private final Marking marking;
  private final RejoinGrace grace;
  private final Purges purges;
  private final LongPredicate isUndecided;
  private final int pieceIds;

  /** The connections that were asked, by number. A report that loses its own starts again. */
  private final IntSet asked = new IntOpenHashSet();

  /** The members whose reports are whole, by number. */
  private final IntSet complete = new IntOpenHashSet();

  /** The members that held nothing as they joined, while reports were being gathered. */
  private final IntSet joinedEmpty = new IntOpenHashSet();

  private final Map<NodeStream, Piece> pieces = new LinkedHashMap<>();

  private boolean allReported;

  HeldIdReports(
      Collection<MemberNode> members,
      Marking marking,
      RejoinGrace grace,
      Purges purges,
      LongPredicate isUndecided,
      int pieceIds) {
    this.members = members;
    this.marking = marking;
    this.grace = grace;
    this.purges = purges;
    this.isUndecided = isUndecided;
    this.pieceIds = pieceIds;
  }

  /** It is asked all the same, since a node answers a cycle's stripes together. */
  void joinedEmpty(MemberNode member) {
    joinedEmpty.add(member.number);
  }

  /** The member is about to expire without having left, so it may come back. */
  void lapsing(MemberNode member) {
    grace.restart(
        complete.contains(member.number)
            || joinedEmpty.contains(member.number)
            || grace.isClear(member));
  }

  /** Returns whether every member has reported, after asking those that can be asked. */
  boolean gather(long cycle, long gainBytes) {
    if (asked.size() > members.size() || complete.size() > members.size()) {
      forgetDeparted();
    }
    allReported = true;
    for (MemberNode member : members) {
      if (!complete.contains(member.number)) {
        allReported = false;
        NodeStream stream = member.stream();
        if (stream != null && asked.add(stream.number)) {
          stream.outbox.now().report(cycle, pieceIds, gainBytes);
        }
      }
    }
    return allReported;
  }

  /** Returns whether the cycle waits only for nodes that have expired. */
  boolean awaitsOnlyGrace() {
    return allReported && grace.holdsUpCycle();
  }

  /** A cycle that is held up may outlast many members and connections. */
  private void forgetDeparted() {
    IntSet numbers = new IntOpenHashSet();
    IntSet streams = new IntOpenHashSet();
    for (MemberNode member : members) {
      numbers.add(member.number);
      NodeStream stream = member.stream();
      if (stream != null) {
        streams.add(stream.number);
      }
    }
    complete.retainAll(numbers);
    joinedEmpty.retainAll(numbers);
    asked.retainAll(streams);
  }

  /** The piece waits its turn. The node sends no other until it has the answer. */
  void holds(MemberNode member, long[] ids, boolean more) {
    NodeStream stream = member.stream();
    if (stream == null
        || !asked.contains(stream.number)
        || complete.contains(member.number)
        || pieces.putIfAbsent(stream, new Piece(member, ids, more)) != null) {
      throw new MalformedException("a report is out of place");
    }
  }

  /** Marks the ids of the oldest piece, and answers it. Returns false if none is waiting. */
  boolean takePiece() {
    if (pieces.isEmpty()) {
      return false;
    }
    NodeStream stream = pieces.keySet().iterator().next();
    Piece piece = Objects.requireNonNull(pieces.remove(stream));
    if (piece.member.stream() == stream && piece.member.isLive()) {
      LongArrayList unreachable = new LongArrayList();
      marking.keepHeld(piece.ids, unreachable::add);
      unreachable.removeIf(isUndecided);
      purges.reported(piece.member, unreachable);
      stream.outbox.now().unreachable(unreachable.toLongArray());
      if (!piece.more) {
        complete.add(piece.member.number);
      }
    }
    return true;
  }

  void forget() {
    allReported = false;
    pieces.clear();
    asked.clear();
    complete.clear();
    joinedEmpty.clear();
  }
}
