package io.oneheap.server;

import io.oneheap.protocol.MalformedException;
import io.oneheap.store.garbage.Marking;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Asks each live incarnation, once in a cycle, for the ids that it holds, and marks them. */
final class Reports {
  @SuppressWarnings("ArrayRecordComponent")
  private record Piece(Member member, long[] ids, boolean more) {}

  private final Collection<Member> members;
  private final Marking marking;
  private final Grace grace;
  private final int pieceIds;

  /** The connections that were asked, by number. A report that loses its own starts again. */
  private final IntSet asked = new IntOpenHashSet();

  /** The members whose reports are whole, by number. */
  private final IntSet complete = new IntOpenHashSet();

  private final Map<Feed, Piece> pieces = new LinkedHashMap<>();

  Reports(Collection<Member> members, Marking marking, Grace grace, int pieceIds) {
    this.members = members;
    this.marking = marking;
    this.grace = grace;
    this.pieceIds = pieceIds;
  }

  /** The member is about to expire without having left, so it may come back. */
  void lapsing(Member member) {
    grace.restart(complete.contains(member.number));
  }

  /** Returns whether every member has reported, after asking those that can be asked. */
  boolean gather(long gainBytes) {
    if (asked.size() > members.size() || complete.size() > members.size()) {
      forgetDeparted();
    }
    boolean all = !grace.holdsUpCycle();
    for (Member member : members) {
      if (!complete.contains(member.number)) {
        all = false;
        if (member.feed != null && asked.add(member.feed.number)) {
          member.feed.outbox.now().report(pieceIds, gainBytes);
        }
      }
    }
    return all;
  }

  /** A cycle that is held up may outlast many members and connections. */
  private void forgetDeparted() {
    IntSet numbers = new IntOpenHashSet();
    IntSet feeds = new IntOpenHashSet();
    for (Member member : members) {
      numbers.add(member.number);
      if (member.feed != null) {
        feeds.add(member.feed.number);
      }
    }
    complete.retainAll(numbers);
    asked.retainAll(feeds);
  }

  /** The piece waits its turn. The node sends no other until it has the answer. */
  void holds(Member member, long[] ids, boolean more) {
    Feed feed = member.feed;
    if (feed == null
        || !asked.contains(feed.number)
        || complete.contains(member.number)
        || pieces.putIfAbsent(feed, new Piece(member, ids, more)) != null) {
      throw new MalformedException("a report is out of place");
    }
  }

  /** Marks the ids of the oldest piece, and answers it. Returns false if none is waiting. */
  boolean takePiece() {
    if (pieces.isEmpty()) {
      return false;
    }
    Feed feed = pieces.keySet().iterator().next();
    Piece piece = Objects.requireNonNull(pieces.remove(feed));
    if (piece.member.feed == feed && piece.member.life == Member.Life.LIVE) {
      LongArrayList unreachable = new LongArrayList();
      marking.keepHeld(piece.ids, unreachable::add);
      feed.outbox.now().unreachable(unreachable.toLongArray());
      if (!piece.more) {
        complete.add(piece.member.number);
      }
    }
    return true;
  }

  void forget() {
    pieces.clear();
    asked.clear();
    complete.clear();
    grace.nextCycle();
  }
}
