package io.oneheap.replication.link;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.link.Message.Replaced;
import io.oneheap.replication.link.Message.Whereabouts;
import io.oneheap.replication.storage.IdentityWriter;
import io.oneheap.replication.storage.PeerProcesses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * At most one link to each other server; the lower index dials, and the higher one {@link Knock
 * knocks}.
 *
 * <p>Once a peer's new process has been heard, nothing from an earlier one is. A dialer has one
 * connection at a time. The other side closes its old link when it answers a greeting, and believes
 * only what comes after that answer, which a dead process never sends. An earlier process that
 * still runs is among the {@link PeerProcesses} that were replaced. It is refused, and once it has
 * heard so it takes no more part.
 */
public final class LinkTable {
  private static final int MAX_LINKS = 16;
  private static final long KNOCK_NANOS = 1_000_000_000;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** To hear nobody for this many beats is to have been paused or cut off. */
  private static final int ISOLATED_BEATS = 3;

  private final ReplicaContext context;
  private final IdentityWriter identity;
  private final long process;
  private final Link.Handler handler;
  private final List<Link> links = new ArrayList<>();

  /** By peer, the link that was closed for its silence, until that peer is met again. */
  private final Map<Integer, Link> silent = new HashMap<>();

  /** By peer, where it has said it is since it was last dialled. */
  private final Map<Integer, Address> claimed = new HashMap<>();

  private final List<Connection> knocks = new ArrayList<>();
  private long knockedNanos;
  private long heardClockNanos;
  private long isolatedUntilNanos = LONG_AGO;
  private boolean hasMet;
  private long nextDialNanos;
  private boolean replaced;

  public LinkTable(ReplicaContext context, IdentityWriter identity, Link.Handler handler) {
    this.context = context;
    this.identity = identity;
    this.process = context.random().nextLong(1, Long.MAX_VALUE);
    this.handler = handler;
    this.knockedNanos = context.timing().nowNanos();
  }

  long heap() {
    return identity.heap();
  }

  long process() {
    return process;
  }

  /** Returns whether a peer has said that another process took this one's place. */
  public boolean isReplaced() {
    return replaced;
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

  /** Returns the time since this server last ended a spell of hearing nobody. */
  public long inTouchNanos() {
    return context.timing().since(isolatedUntilNanos);
  }

  void heard() {
    Timing timing = context.timing();
    if (hasMet && timing.clockNanos() - heardClockNanos > ISOLATED_BEATS * timing.beatNanos()) {
      isolatedUntilNanos = timing.nowNanos();
    }
    heardClockNanos = timing.clockNanos();
  }

  void fellSilent(Link link) {
    silent.put(link.peer(), link);
  }

  public Link accept(Connection connection) {
    Link link = new Link(context, this, handler);
    link.accept(connection);
    links.removeIf(Link::isClosed);
    if (links.size() < MAX_LINKS && !replaced) {
      links.add(link);
    } else {
      link.close();
    }
    return link;
  }

  /** Makes a link that has been greeted the only one to its peer, unless it is refused. */
  boolean admit(Link link) {
    if (identity.peers().isReplaced(link.process())) {
      refuse(link);
      return false;
    }
    for (Link other : links) {
      if (!other.equals(link) && other.peer() == link.peer()) {
        other.close();
      }
    }
    return true;
  }

  /** Notes that a link's process has its place now, and tells both peers which ones have not. */
  void meet(Link link) {
    hasMet = true;
    Link earlier = silent.remove(link.peer());
    if (earlier != null && earlier.process() == link.process()) {
      context.timing().falseAlarm(earlier.silentNanos());
    }
    identity.setPeers(identity.peers().with(link.peer(), link.process()));
    List<Long> known = identity.peers().replaced();
    if (!known.isEmpty()) {
      links.stream().filter(Link::isMet).forEach(each -> each.send(new Replaced(known)));
    }
  }

  /** Takes a peer's word that these processes were replaced. */
  void learn(List<Long> processes) {
    if (processes.contains(process)) {
      replaced = true;
      close();
      return;
    }
    identity.setPeers(identity.peers().withReplaced(processes));
    links.stream()
        .filter(link -> !link.isClosed() && processes.contains(link.process()))
        .forEach(LinkTable::refuse);
  }

  private static void refuse(Link link) {
    link.send(new Replaced(List.of(link.process())));
    link.drop("it is an earlier process, whose place another has taken. Stop it if it still runs");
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
    if (replaced) {
      context
          .warnings()
          .report(
              "replaced",
              "Another process has taken this server's place in the stripe, so this one takes no"
                  + " part. Stop whichever is wrong. If that is the other, then restart this one.");
    } else if (timing.nowNanos() >= nextDialNanos) {
      nextDialNanos = timing.nowNanos() + timing.beatNanos() / 2;
      IntStream.range(context.self() + 1, context.servers().size()).forEach(this::dialIfMissing);
      if (timing.since(knockedNanos) >= KNOCK_NANOS) {
        knockedNanos = timing.nowNanos();
        endKnocks();
        IntStream.range(0, context.self()).forEach(this::knockIfMissing);
      }
    }
  }

  public void close() {
    links.forEach(Link::close);
    endKnocks();
  }

  private void endKnocks() {
    knocks.forEach(Connection::close);
    knocks.clear();
  }

  private void knockIfMissing(int peer) {
    if (heap() != 0 && isMissing(peer)) {
      Knock knock = new Knock(new Whereabouts(context.self(), heap(), context.address()));
      knocks.add(context.network().dial(context.servers().get(peer), knock));
    }
  }

  /** Has the next dial go where a peer says it is. The greeting there is checked like any other. */
  void locate(Whereabouts peer) {
    if (heap() != 0 && peer.heap() == heap()) {
      claimed.put(peer.from(), peer.address());
    }
  }

  private boolean isMissing(int peer) {
    return links.stream().noneMatch(link -> link.peer() == peer);
  }

  private void dialIfMissing(int peer) {
    if (isMissing(peer)) {
      Link link = new Link(context, this, handler);
      links.add(link);
      link.dial(
          peer, Objects.requireNonNullElse(claimed.remove(peer), context.servers().get(peer)));
    }
  }
}
