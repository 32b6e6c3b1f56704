package io.oneheap.replication;

import io.oneheap.protocol.Input;
import io.oneheap.replication.Message.Follow;
import io.oneheap.replication.Message.Invite;
import io.oneheap.replication.Message.Offer;
import io.oneheap.replication.Message.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Leads one view. It opens the view with a marker, and counts nothing as saved until the marker is:
 * a log that holds the marker holds the view's whole starting log, and outranks all older ones.
 */
final class Active {
  private final Context context;
  private final Storage storage;
  private final Log log;
  private final long view;
  private final boolean unanimous;
  private final BlockBuilder builder;
  private final long markerEnd;
  private final List<Feed> feeds = new ArrayList<>();

  /**
   * Where each server was last known to need the log from, so that it is kept while one is away.
   */
  private final long[] needs;

  private boolean serving;
  private @Nullable Switchover switchover;
  private long followedNanos;
  private long reachedNanos;

  Active(Context context, Storage storage, boolean unanimous) {
    this.context = context;
    this.storage = storage;
    this.log = storage.log;
    this.view = storage.identity.view();
    this.unanimous = unanimous;
    this.builder =
        new BlockBuilder(
            log.history().end(),
            view,
            context.settings().blockBytes(),
            storage::saved,
            log::append);
    builder.addMarker();
    this.markerEnd = log.end();
    this.needs = new long[context.servers().size()];
    Arrays.fill(needs, storage.keepFrom());
    this.followedNanos = context.timing().nowNanos();
    this.reachedNanos = followedNanos;
  }

  boolean isServing() {
    return serving;
  }

  long append(Input record) {
    builder.add(record);
    return builder.end();
  }

  long unsavedBytes() {
    return builder.end() - storage.saved();
  }

  int mirrorsInStep() {
    return (int) feeds.stream().filter(this::isInStep).count();
  }

  private boolean isInStep(Feed feed) {
    return feed.copied() >= Math.max(markerEnd, storage.saved() - context.settings().windowBytes());
  }

  /** Stops serving in favour of the best acceptable mirror that is ready, and returns its index. */
  OptionalInt handOver(IntPredicate acceptable, boolean hasNodes, boolean slow) {
    for (Feed feed : feeds) {
      Link link = feed.link();
      boolean ready = link.isUp() && isInStep(feed) && link.stance().fit();
      if (ready && (link.stance().hasNodes() || !hasNodes) && acceptable.test(link.peer())) {
        seal();
        serving = false;
        switchover = new Switchover(context.timing(), feed, new Invite(view, slow), log.end());
        return OptionalInt.of(link.peer());
      }
    }
    return OptionalInt.empty();
  }

  void received(Link link, Message message) {
    for (Feed feed : feeds) {
      if (feed.link().equals(link)) {
        if (message instanceof Progress progress && progress.view() == view) {
          feed.advance(progress);
        } else if (message instanceof Follow follow && follow.view() == view) {
          feed.start(follow);
        }
      }
    }
  }

  /** Counts as saved what is forced here and on one mirror in good standing. */
  void save() {
    long copied = context.isAlone() ? Long.MAX_VALUE : 0;
    for (Feed feed : feeds) {
      copied = feed.link().isUp() ? Math.max(copied, feed.copied()) : copied;
    }
    long saved = Math.min(copied, log.forced());
    if (saved >= markerEnd) {
      storage.noteSaved(saved);
      storage.identity.setTrust(Trust.WHOLE);
    }
  }

  /** Starts to serve if the inherited tail is saved and applied, and returns whether it did. */
  boolean startServing() {
    if (serving
        || switchover != null
        || !storage.applier.hasRead(markerEnd)
        || !storage.identity.isForced()) {
      return false;
    }
    serving = true;
    return true;
  }

  /**
   * Ends the block of this pass, so that it can be written and sent. Returns whether any was open.
   */
  boolean seal() {
    long before = log.end();
    builder.flush();
    return log.end() > before;
  }

  void send(List<Link> links) {
    for (Iterator<Feed> all = feeds.iterator(); all.hasNext(); ) {
      Feed feed = all.next();
      if (feed.link().isClosed()) {
        feed.close();
        all.remove();
      }
    }
    if (feeds.size() < links.size()) {
      links.forEach(this::offer);
    }
    if (switchover != null) {
      switchover.advance();
    }
    Feed first = first();
    for (Feed feed : feeds) {
      feed.send(feed == first);
      if (feed.isFollowed()) {
        needs[feed.link().peer()] = feed.needsFrom();
      }
    }
    long keepFrom = log.end();
    for (int peer = 0; peer < needs.length; peer++) {
      keepFrom = peer == context.self() ? keepFrom : Math.min(keepFrom, needs[peer]);
    }
    storage.setKeepFrom(keepFrom);
  }

  /**
   * Returns the feed that gets each block at once: the one that has got furthest. A record needs
   * only one mirror, so the other takes its blocks in bulk, and gets ahead only if this one stalls.
   */
  private @Nullable Feed first() {
    Feed first = null;
    for (Feed feed : feeds) {
      first = first == null || feed.copied() > first.copied() ? feed : first;
    }
    if (first != null && feeds.get(0) != first) {
      Collections.swap(feeds, 0, feeds.indexOf(first)); // So that it also wins a tie.
    }
    return first;
  }

  private void offer(Link link) {
    if (link.isTold() && feeds.stream().noneMatch(feed -> feed.link().equals(link))) {
      feeds.add(new Feed(context, storage, link, view));
      link.send(new Offer(view, storage.identity.heap(), log.end(), unanimous));
    }
  }

  /** Returns whether the log is damaged where no snapshot of this server's state can replace it. */
  boolean isBeyondMending() {
    return feeds.stream().anyMatch(Feed::hitUnappliedDamage);
  }

  /** Looks after the feeds, and returns a reason to yield if there is one. */
  @Nullable String tick(boolean hasNodes) {
    for (Feed feed : feeds) {
      feed.tick();
      if (feed.hitDamage()) {
        storage.mend();
        feed.link().close();
      }
    }
    if (switchover != null && switchover.hasFailed()) {
      return "its successor did not take over";
    }
    Timing timing = context.timing();
    if (context.isAlone() || feeds.stream().anyMatch(Feed::isFollowed)) {
      followedNanos = timing.nowNanos();
    }
    if (hasNodes || !serving || feeds.stream().noneMatch(this::couldServeNodes)) {
      reachedNanos = timing.nowNanos();
    }
    long limitNanos = 2 * timing.patienceNanos();
    if (timing.since(followedNanos) > limitNanos) {
      return "no mirror follows it";
    }
    if (log.stalledNanos() > limitNanos && feeds.stream().anyMatch(this::couldSaveWithoutUs)) {
      return "its disk does not keep up";
    }
    return timing.since(reachedNanos) > limitNanos ? "nodes reach a mirror, and not it" : null;
  }

  void close() {
    feeds.forEach(Feed::close);
  }

  private boolean couldServeNodes(Feed feed) {
    Stance stance = feed.link().stance();
    return stance.hasNodes() && stance.fit() && feed.copied() >= storage.saved();
  }

  // If every disk is slow, or the third server is away, a new view would not help.
  private boolean couldSaveWithoutUs(Feed feed) {
    return feed.copied() > log.forced() && feed.link().stance().goodPeers() == 2;
  }
}
