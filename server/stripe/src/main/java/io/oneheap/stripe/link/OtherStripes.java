package io.oneheap.stripe.link;

import static java.util.stream.Collectors.toSet;

import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.ListNews;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Network;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.stripe.settings.KnownStripes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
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
  private final KnownStripes known;
  private final @Nullable DialledServer[] actives = new DialledServer[Topology.MAX_STRIPES];
  private final long[] views = new long[Topology.MAX_STRIPES];
  private final long[] unreachedNanos = new long[Topology.MAX_STRIPES];
  private final Progress[] seen = new Progress[Topology.MAX_STRIPES];
  private final BitSet answered = new BitSet();
  private Consumer<StripeList> onNewerList = list -> {};
  private StripeList stripes;
  private long links;
  private long inUse;

  public OtherStripes(KnownStripes known, long view, Network network) {
    this.network = network;
    this.known = known;
    this.stripeId = known.ownId();
    this.stripes = known.list();
    this.view = view;
    Arrays.fill(seen, Progress.NONE);
    dialListed();
  }

  /** Follows a change of the list. A place that has a new stripe starts afresh. */
  public void stripesChanged() {
    StripeList old = stripes;
    stripes = known.list();
    for (DialledServer server : List.copyOf(servers)) {
      if (stripes.id(server.stripe) != old.id(server.stripe)
          || !stripes.topology().servers(server.stripe).contains(server.address)) {
        server.hangUp();
        servers.remove(server);
      }
      server.greetSoon();
    }
    for (int stripe = 0; stripes.has(stripe); stripe++) {
      if (stripes.id(stripe) != old.id(stripe)) {
        views[stripe] = 0;
        unreachedNanos[stripe] = 0;
        seen[stripe] = Progress.NONE;
        answered.clear(stripe);
        inUse &= ~(1L << stripe);
      }
    }
    dialListed();
  }

  private void dialListed() {
    Set<Address> dialled = servers.stream().map(server -> server.address).collect(toSet());
    for (int stripe = 0; stripes.has(stripe); stripe++) {
      for (Address address : stripes.topology().servers(stripe)) {
        if (stripe != StripeId.stripe(stripeId) && !dialled.contains(address)) {
          servers.add(new DialledServer(stripe, address, this));
        }
      }
    }
  }

  public void whenToldOfNewerList(Consumer<StripeList> listener) {
    onNewerList = listener;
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
    return allOthers(answered::get);
  }

  /** Returns whether every other stripe is reached, and has saved the same list as this one. */
  public boolean allAgree() {
    return allOthers(stripe -> newsOfSameList(stripe) != null);
  }

  /** Returns whether a stripe is done with the last one, which this list is to lose. */
  public boolean releasesLast(int stripe) {
    ListNews news = newsOfSameList(stripe);
    return news != null && news.releasesLast();
  }

  private @Nullable ListNews newsOfSameList(int stripe) {
    DialledServer active = actives[stripe];
    ListNews news = active == null ? null : active.news;
    return news != null && news.edition() == stripes.edition() ? news : null;
  }

  /** Returns whether this stripe is in a heap, whose other stripes all pass a test. */
  public boolean allOthers(IntPredicate test) {
    for (int stripe = 0; stripes.has(stripe); stripe++) {
      if (stripe != StripeId.stripe(stripeId) && !test.test(stripe)) {
        return false;
      }
    }
    return stripes.isKnown();
  }

  /** Returns whether another stripe's active is on the same machine as this address. */
  public boolean hasActiveBeside(Address own) {
    for (DialledServer active : actives) {
      if (active != null && active.address.sharesHostWith(own)) {
        return true;
      }
    }
    return false;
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
    for (int stripe = 0; stripes.has(stripe); stripe++) {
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
    for (int stripe = 0; stripes.has(stripe); stripe++) {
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

  Hello hello(DialledServer server, long link) {
    ListNews news =
        known.newsFor(server.news == null ? Long.MAX_VALUE : server.news.edition(), false);
    return new Hello(stripeId, view, true, link, OptionalLong.empty(), seen[server.stripe], news);
  }

  void heard(DialledServer server, Hello hello) {
    int stripe = server.stripe;
    long wanted = stripes.id(stripe);
    server.mismatch =
        hello.stripeId() == 0 ? null : stripes.mismatch(hello.stripeId(), stripe).orElse(null);
    compareLists(server, hello.news());
    // In another list, a place may be another stripe's.
    if (hello.stripeId() == wanted
        && hello.inUse().isPresent()
        && hello.news().edition() == stripes.edition()) {
      answered.set(stripe);
      inUse |= hello.inUse().getAsLong();
    }
    boolean serves = hello.stripeId() == wanted && hello.active();
    if (serves) { // So it has all that the hello on this link showed it.
      saw(stripe, hello.progress());
    }
    DialledServer active = actives[stripe];
    if (server == active) {
      if (!serves || hello.view() != views[stripe]) {
        server.hangUp(); // A link serves one view, so that a loss is always followed by a new link.
      }
    } else if (serves && hello.view() >= views[stripe] + (active == null ? 0 : 1)) {
      actives[stripe] = server;
      views[stripe] = hello.view();
      listeners.forEach(listener -> listener.accept(stripe));
    }
  }

  private void compareLists(DialledServer server, ListNews news) {
    if (server.news == null && news.edition() < stripes.edition()) {
      server.greetSoon();
    }
    server.news = news;
    StripeList newer = news.list();
    if (newer != null) {
      onNewerList.accept(newer);
    }
  }

  void lost(DialledServer server) {
    if (actives[server.stripe] == server) {
      actives[server.stripe] = null;
    }
  }
}
