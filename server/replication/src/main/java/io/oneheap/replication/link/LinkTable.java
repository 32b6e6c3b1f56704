package io.oneheap.replication.link;

import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * At most one link to each other server; the lower index dials.
 *
 * <p>Once a peer's new process has been heard, nothing from an earlier one is. A dialer has one
 * connection at a time. The other side closes its old link when it answers a greeting, and believes
 * only what comes after that answer, which a dead process never sends.
 */
public final class LinkTable {
  private static final int MAX_LINKS = 16;

  private final ReplicaContext context;
  private final LongSupplier heap;
  private final Link.Handler handler;
  private final List<Link> links = new ArrayList<>();
  private long nextDialNanos;

  public LinkTable(ReplicaContext context, LongSupplier heap, Link.Handler handler) {
    this.context = context;
    this.heap = heap;
    this.handler = handler;
  }

  long heap() {
    return heap.getAsLong();
  }

  /** Returns the links that are up. */
  public List<Link> up() {
    List<Link> up = new ArrayList<>(2);
    for (Link link : links) {
      if (link.isUp()) {
        up.add(link);
      }
    }
    return up;
  }

  public Link accept(Connection connection) {
    Link link = new Link(context, this, handler);
    link.accept(connection);
    links.removeIf(Link::isClosed);
    if (links.size() < MAX_LINKS) {
      links.add(link);
    } else {
      link.close();
    }
    return link;
  }

  /** Makes a link that has been greeted the only one to its peer. */
  void adopt(Link link) {
    for (Link other : links) {
      if (!other.equals(link) && other.peer() == link.peer()) {
        other.close();
      }
    }
  }

  public void tell(Message.State state) {
    for (Link link : links) {
      link.tell(state);
    }
  }

  public void tick() {
    links.forEach(Link::tick);
    links.removeIf(Link::isClosed);
    Timing timing = context.timing();
    if (timing.nowNanos() >= nextDialNanos) {
      nextDialNanos = timing.nowNanos() + timing.beatNanos() / 2;
      IntStream.range(context.self() + 1, context.servers().size()).forEach(this::dialIfMissing);
    }
  }

  public void close() {
    links.forEach(Link::close);
  }

  private void dialIfMissing(int peer) {
    if (links.stream().noneMatch(link -> link.peer() == peer)) {
      Link link = new Link(context, this, handler);
      links.add(link);
      link.dial(peer);
    }
  }
}
