package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts an operator's question to every node, and passes on each answer as it comes. Only the
 * operator waits, so a node that never answers costs the active nothing.
 */
final class Canvass {
  private static final int OPEN_AT_ONCE = 64;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final Collection<Member> members;
  private final Locks locks;
  private final @Nullable Connection[] operators = new Connection[OPEN_AT_ONCE];
  private long lastTicket;

  /** Tickets start with the view, so an answer to an earlier active matches none. */
  Canvass(long view, Collection<Member> members, Locks locks) {
    this.members = members;
    this.locks = locks;
    this.lastTicket = view << Integer.SIZE;
  }

  /** Asks the nodes, and returns the frame that lists them. */
  byte[] begin(Connection operator, boolean threads) {
    operators[place(++lastTicket)] = operator;
    Output out = new Output().writeVar(members.size());
    for (Member member : members) {
      Feed feed = member.life == Member.Life.LIVE ? member.feed : null;
      out.writeFixed(member.incarnation).writeText(member.name).writeBoolean(feed != null);
      out.writeVar(member.grants.size()).writeVar(member.requests.size());
      if (feed != null && feed.outbox.hasRoom()) {
        feed.outbox.now().inspect(lastTicket, threads);
      }
    }
    return out.toArray();
  }

  void answered(Member member, long ticket, Input report) {
    boolean open = ticket <= lastTicket && ticket > lastTicket - OPEN_AT_ONCE;
    Connection operator = open ? operators[place(ticket)] : null;
    if (operator != null && operator.queuedBytes() < MAX_QUEUED_BYTES) {
      operator.send(new Output().writeFixed(member.incarnation).writeBytes(report).toArray());
    }
  }

  /** Returns the frame that lists the nodes with a grant of a lock. */
  byte[] grantees(long lock) {
    List<Member> grantees = locks.grantees(lock);
    Output out = new Output().writeVar(grantees.size());
    for (Member member : grantees) {
      out.writeFixed(member.incarnation).writeText(member.name);
      out.writeChoice(Grant.mode(member.grants.get(lock)));
    }
    return out.toArray();
  }

  private static int place(long ticket) {
    return Math.floorMod(ticket, OPEN_AT_ONCE);
  }
}
