package io.oneheap.stripe.link;

import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Network;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An active's links to the other stripes, for one view. It keeps a connection to each of their
 * servers, so that it hears of a new active at once, and sends to the active of the highest view.
 *
 * <p>Messages to one stripe arrive in order, but some may be lost, so each feature retries.
 */
public final class OtherStripes {
  /** Above this, {@link #hasRoom} asks bulk senders to wait. */
  private static final long ROOM_BYTES = 1 << 20;

  /** Above this, the link is dropped with all that it has queued. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** Longer than a failover takes, and than a deposed active takes to step down. */
  static final long GONE_AFTER_NANOS = 10_000_000_000L;

  final Network network;
  private final long stripeId;
  private final long view;
  private final List<DialledServer> servers = new ArrayList<>();
  private final List<IntConsumer> listeners = new ArrayList<>();
  private final @Nullable DialledServer[] actives;
  private final long[] views;
  private final long[] unreachedNanos;
  private final Progress[] seen;
  private final BitSet answered = new BitSet();
  private long links;
  private long inUse;

  public OtherStripes(Topology topology, long stripeId, long view, Network network) {
    this.network = network;
    this.stripeId = stripeId;
    this.view = view;
    this.actives = new DialledServer[topology.count()];
    this.views = new long[topology.count()];
    this.unreachedNanos = new long[topology.count()];
    this.seen = new Progress[topology.count()];
    Arrays.fill(seen, Progress.NONE);
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      if (stripe != StripeId.stripe(stripeId)) {
        for (Address address : topology.servers(stripe)) {
          servers.add(new DialledServer(stripe, address, this));
        }
      }
    }
  }

  /** Sends to another stripe's active as this pass ends. While none is known, it sends nothing. */
  public void send(int stripe, Consumer<ToPeer> message) {
    DialledServer active = actives[stripe];
    if (active != null) {
      active.send(message);
      if (active.queuedBytes() > MAX_QUEUED_BYTES) {
        active.hangUp();
      }
    }
  }

  /** Returns a bit for each stripe that the others know to have had a node. */
  public long inUse() {
    return inUse;
  }

  /** Returns the furthest that a stripe is known to have got. Each hello shows it that. */
  public Progress seenOf(int stripe) {
    return seen[stripe];
  }

  public void saw(int stripe, Progress progress) {
    if (progress.stamp() > seen[stripe].stamp()) {
      seen[stripe] = progress;
    }
  }

  /** Returns whether each has shown that it belongs to this heap, and said what is in use. */
  public boolean haveAllAnswered() {
    return answered.cardinality() == actives.length - 1;
  }

  public boolean reaches(int stripe) {
    return actives[stripe] != null;
  }

  /** Returns whether a stripe is reached, and has read most of what it was sent. */
  public boolean hasRoom(int stripe) {
    DialledServer active = actives[stripe];
    return active != null && active.queuedBytes() < ROOM_BYTES;
  }

  /** Tells a feature of each stripe that is reached on a new link, and may have missed messages. */
  public void whenReached(IntConsumer listener) {
    listeners.add(listener);
  }

  public void tick(long elapsedNanos) {
    for (DialledServer server : servers) {
      server.tick(elapsedNanos);
    }
    for (int stripe = 0; stripe < actives.length; stripe++) {
      boolean missed = stripe != StripeId.stripe(stripeId) && !reaches(stripe);
      unreachedNanos[stripe] = missed ? unreachedNanos[stripe] + elapsedNanos : 0;
      if (unreachedNanos[stripe] >= GONE_AFTER_NANOS) {
        views[stripe] = 0; // It may come back from other directories, with a lower view.
      }
    }
  }

  public void flush() {
    for (DialledServer server : servers) {
      server.flush();
    }
  }

  /** Returns a sentence for each server that is misplaced, and each stripe that is not reached. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    for (DialledServer server : servers) {
      if (server.mismatch != null) {
        warnings.add(server.address + " " + server.mismatch + ".");
      }
    }
    for (int stripe = 0; stripe < actives.length; stripe++) {
      if (unreachedNanos[stripe] >= GONE_AFTER_NANOS) {
        warnings.add(
            "It reaches no active of stripe "
                + stripe
                + ". Every server must reach all the others.");
      }
    }
    return warnings;
  }

  public void close() {
    servers.forEach(DialledServer::hangUp);
  }

  /** Numbers a connection that has just opened. */
  long newLink() {
    return ++links;
  }

  Hello hello(int stripe, long link) {
    return new Hello(stripeId, view, true, link, OptionalLong.empty(), seen[stripe]);
  }

  void heard(DialledServer server, Hello hello) {
    int stripe = server.stripe;
    long wanted = StripeId.sibling(stripeId, stripe);
    server.mismatch =
        hello.stripeId() == 0 ? null : StripeId.mismatch(hello.stripeId(), wanted).orElse(null);
    if (hello.stripeId() == wanted && hello.inUse().isPresent()) {
      answered.set(stripe);
      inUse |= hello.inUse().getAsLong();
    }
    boolean serves = hello.stripeId() == wanted && hello.active();
    if (serves) { // So it has all that the hello on this link showed it.
      saw(stripe, hello.progress());
    }
    DialledServer known = actives[stripe];
    if (server == known) {
      if (!serves || hello.view() != views[stripe]) {
        server.hangUp(); // A link serves one view, so that a loss is always followed by a new link.
      }
    } else if (serves && hello.view() >= views[stripe] + (known == null ? 0 : 1)) {
      actives[stripe] = server;
      views[stripe] = hello.view();
      listeners.forEach(listener -> listener.accept(stripe));
    }
  }

  void lost(DialledServer server) {
    if (actives[server.stripe] == server) {
      actives[server.stripe] = null;
    }
  }
}
