package io.oneheap.server;

import io.oneheap.protocol.MalformedException;
import io.oneheap.store.Marking;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collection;

/** Asks each live incarnation, once in a cycle, for the ids that it holds, and marks them. */
final class Reports {
  private final Collection<Member> members;
  private final Marking marking;
  private final Pace pace;
  private final Grace grace;
  private final int pieceIds;

  /** The connections that were asked, by number. A report that loses its own starts again. */
  private final IntSet asked = new IntOpenHashSet();

  /** The members whose reports are whole, by number. */
  private final IntSet complete = new IntOpenHashSet();

  Reports(Collection<Member> members, Marking marking, Pace pace, Grace grace, int pieceIds) {
    this.members = members;
    this.marking = marking;
    this.pace = pace;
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

  void holds(Member member, long[] ids, boolean more) {
    Feed feed = member.feed;
    if (feed == null || !asked.contains(feed.number) || complete.contains(member.number)) {
      throw new MalformedException("a report is out of place");
    }
    feed.outbox.now().unreachable(Arrays.stream(ids).filter(marking::isUnreachable).toArray());
    for (long id : ids) {
      marking.keep(id);
    }
    if (more) {
      pace.worked();
    } else {
      complete.add(member.number);
    }
  }

  void forget() {
    asked.clear();
    complete.clear();
    grace.nextCycle();
  }
}
