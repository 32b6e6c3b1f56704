package io.oneheap.stripe.session;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.stripe.locks.LockTable;
import io.oneheap.stripe.locks.NodeLocks;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts an operator's question to every node, and passes on each answer as it comes. Only the
 * operator waits, so a node that never answers costs the active nothing. A node's question to a
 * lock's holders goes the same way. It is the front's.
 */
final class NodeSurvey {
  private static final int OPEN_AT_ONCE = 64;
  private static final int HOLDERS_ASKED = 8;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final Collection<AdmittedNode> nodes;
  private final LockTable locks;
  private final Pipeline pipeline;
  private final @Nullable Connection[] operators = new Connection[OPEN_AT_ONCE];
  private long lastTicket;

  /** Tickets start with the view, so an answer to an earlier active matches none. */
  NodeSurvey(long view, Collection<AdmittedNode> nodes, LockTable locks, Pipeline pipeline) {
    this.pipeline = pipeline;
    this.nodes = nodes;
    this.locks = locks;
    this.lastTicket = view << Integer.SIZE;
  }

  /** Asks the nodes, and returns them. */
  List<Reply.Node> begin(Connection operator, boolean threads) {
    long ticket = ++lastTicket;
    operators[place(ticket)] = operator;
    for (AdmittedNode node : nodes) {
      sendIfRoom(node.member, to -> to.inspect(ticket, threads));
    }
    return members();
  }

  List<Reply.Node> members() {
    return nodes.stream()
        .map(
            node ->
                new Reply.Node(
                    node.member.incarnation,
                    node.member.name,
                    node.release,
                    streamTo(node.member) != null,
                    node.locks.grantCount(),
                    node.locks.requestCount()))
        .toList();
  }

  private static @Nullable NodeStream streamTo(MemberNode node) {
    return node.isLive() ? node.stream() : null;
  }

  private void sendIfRoom(MemberNode node, Consumer<ToNode> message) {
    NodeStream stream = streamTo(node);
    if (stream != null && stream.outbox.hasRoom()) {
      pipeline.toBack(() -> message.accept(stream.outbox.now()));
    }
  }

  void askHolders(MemberNode asker, long lock) {
    locks.holders.grantees(lock).stream()
        .map(NodeLocks::member)
        .filter(holder -> holder.incarnation != asker.incarnation)
        .limit(HOLDERS_ASKED)
        .forEach(
            holder -> {
              sendIfRoom(asker, to -> to.heldBy(lock, holder.name, ""));
              sendIfRoom(holder, to -> to.describeHold(lock, asker.incarnation));
            });
  }

  void tell(long asker, long lock, MemberNode holder, String description) {
    for (AdmittedNode node : nodes) {
      if (node.member.incarnation == asker) {
        sendIfRoom(node.member, to -> to.heldBy(lock, holder.name, description));
      }
    }
  }

  void answered(MemberNode member, long ticket, Input report) {
    boolean open = ticket <= lastTicket && ticket > lastTicket - OPEN_AT_ONCE;
    Connection operator = open ? operators[place(ticket)] : null;
    if (operator != null && operator.queuedBytes() < MAX_QUEUED_BYTES) {
      operator.send(Reply.of(new Reply.Report(member.incarnation, report)::write));
    }
  }

  /** Returns the nodes with a grant of a lock. */
  List<Reply.Grantee> grantees(long lock) {
    return locks.holders.grantees(lock).stream()
        .map(
            node ->
                new Reply.Grantee(node.member().incarnation, node.member().name, node.mode(lock)))
        .toList();
  }

  private static int place(long ticket) {
    return Math.floorMod(ticket, OPEN_AT_ONCE);
  }
}
