package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.server.Outboxes.Outbox;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.StoredVersion;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives out copies, and follows each until it invalidates it.
 *
 * <p>The only record of a followed copy is its connection's number under the object's id. Numbers
 * are not reused, so closing a connection need not find its copies. Those entries are dropped when
 * their objects change, or by a sweep that runs while they are a fifth of all.
 */
final class Copies {
  /** A page ends with the bucket that takes its copies past this size. */
  static final int PAGE_BYTES = 1 << 20;

  /** A steady reader's copy that the present batch has outdated. */
  private record Push(Feed feed, long id, long stamp, int left) {}

  private final SavedState saved;
  private final ObjectStore store;
  private final Neighbours neighbours;
  private final Histories histories;
  private final Followers followers = new Followers();
  private final Int2ObjectOpenHashMap<Feed> feeds = new Int2ObjectOpenHashMap<>();
  private final Set<Feed> behind = new LinkedHashSet<>();
  private final List<Push> due = new ArrayList<>();

  /** The feeds that have had an invalidation in this pass, and not yet the stamp that covers it. */
  private final List<Feed> untold = new ArrayList<>();

  private int lastFeedNumber;

  /** How many of the entries in {@link #followers} belong to open connections. */
  private long followed;

  Copies(SavedState saved) {
    this.saved = saved;
    this.store = saved.store();
    this.neighbours = new Neighbours(store);
    this.histories = new Histories(store);
  }

  Feed open(Outbox outbox) {
    lastFeedNumber = Math.incrementExact(lastFeedNumber);
    Feed feed = new Feed(lastFeedNumber, outbox, this);
    feed.through = saved.lastStamp(); // The welcome has said so.
    feeds.put(feed.number, feed);
    return feed;
  }

  void close(Feed feed) {
    feeds.remove(feed.number);
    behind.remove(feed);
    untold.remove(feed);
    followed -= feed.followed;
  }

  void fellBehind(Feed feed) {
    behind.add(feed);
  }

  /** Says how far the feed's stream is complete, if that is news. It rides on the next frame. */
  void tellThrough(Feed feed) {
    if (feed.through < saved.lastStamp()) {
      feed.through = saved.lastStamp();
      feed.outbox.soon().through(feed.through);
    }
  }

  /** Ends a pass. Makes those answers that have been waiting for room, and now have it. */
  void catchUp() {
    for (Feed feed : untold) {
      feed.isUntold = false;
      tellThrough(feed);
    }
    untold.clear();
    behind.removeIf(Feed::catchUp);
  }

  void tick() {
    if (4 * (followers.size() - followed) > followed) {
      followers.sweepNextShard(number -> !feeds.containsKey(number));
    }
  }

  void answerUnlessFollowed(Feed feed, Want want) {
    if (follow(feed, want.id())) {
      bringUpToDate(feed, want);
    }
  }

  void answer(Feed feed, Want want) {
    follow(feed, want.id());
    bringUpToDate(feed, want);
  }

  private void bringUpToDate(Feed feed, Want want) {
    long id = want.id();
    // Stamp 0 names no one version: a bucket is back at it whenever it is emptied.
    if (want.stamp() > 0 && want.stamp() == store.stamp(id)) {
      feed.outbox.now().unchanged(id, want.stamp());
    } else if (want.stamp() <= 0 || !patch(feed.outbox.now(), id, want.stamp())) {
      if (want.stamp() == Want.NO_COPY) {
        sendNeighbours(feed, id);
      }
      send(feed, id, store.read(id));
    }
  }

  /** Sends just what a version lacks, if that is known. */
  private boolean patch(ToNode node, long id, long stamp) {
    History.Patch patch = histories.between(id, stamp, store.stamp(id));
    if (patch != null) {
      node.patch(id, patch.fromStamp(), patch.changes());
    }
    return patch != null;
  }

  /** These go first, so that the thread that waits for the object wakes with all in place. */
  void sendNeighbours(Feed feed, long start) {
    neighbours.walk(
        start, id -> id != start && follow(feed, id), (id, version) -> send(feed, id, version));
  }

  void page(Feed feed, long request, long map, long afterBucket, int limit) {
    page(feed, request, store.entries(map), store.buckets(map, afterBucket, limit + 1), limit);
  }

  /**
   * Sends a page that starts with the first of {@code buckets}, after the copies of its buckets.
   */
  void page(Feed feed, long request, long entries, long[] buckets, int limit) {
    int count = 0;
    for (long bytes = 0; count < Math.min(limit, buckets.length) && bytes < PAGE_BYTES; count++) {
      if (follow(feed, buckets[count])) {
        StoredVersion version = store.read(buckets[count]);
        bytes += version.body().remaining();
        send(feed, buckets[count], version);
      }
    }
    boolean more = count < buckets.length;
    feed.outbox.now().page(request, entries, Arrays.copyOf(buckets, count), more);
  }

  void subscribe(Feed feed, long id, int changes) {
    if (changes > 0 && followers.contains(id, feed.number)) {
      feed.pushes.put(id, changes);
    }
  }

  void await(Feed feed, long id) {
    if (followers.contains(id, feed.number)) {
      feed.awaited.add(id);
    } else {
      feed.outbox.makeDueNow(); // The invalidation may be waiting there.
    }
  }

  void drop(Feed feed, long[] ids) {
    for (long id : ids) {
      if (followers.remove(id, feed.number)) {
        invalidate(feed, id);
      }
    }
  }

  /** Prepares for changes to these objects. */
  void foresee(LongList ids) {
    followers.warm(ids);
  }

  /** Invalidates the copies that a batch has outdated, except its writer's own. */
  void changed(Input changes, ObjectStore.Outcome outcome, @Nullable Feed writer) {
    int kept = writer == null ? 0 : writer.number;
    for (int i = 0; i < outcome.changed().size(); i++) {
      long id = outcome.changed().getLong(i);
      histories.consider(i, id, outdate(id, outcome.previousStamps().getLong(i), kept));
    }
    histories.record(changes, outcome);
    for (int i = 0; writer != null && i < outcome.created().size(); i++) {
      follow(writer, outcome.created().getLong(i));
    }
    // These come after all the invalidations, or a reader could see part of the batch.
    due.forEach(this::push);
    due.clear();
  }

  void freed(LongList ids) {
    ids.forEach(id -> outdate(id, 0, 0));
    due.clear();
  }

  /** Returns whether anyone but {@code kept} followed the object. */
  private boolean outdate(long id, long stamp, int kept) {
    return followers.removeOthers(
        id,
        kept,
        number -> {
          Feed feed = feeds.get(number);
          int pushes = feed == null ? 0 : invalidate(feed, id);
          if (feed != null && pushes > 0) {
            due.add(new Push(feed, id, stamp, pushes - 1));
          }
        });
  }

  /**
   * Answers the fetch that a steady reader is about to send. Like the invalidation, it can wait.
   */
  private void push(Push push) {
    Feed feed = push.feed;
    if (!feed.isKeepingUp()) {
      return;
    }
    tellThrough(feed);
    if (!patch(feed.outbox.soon(), push.id, push.stamp)) {
      if (store.bodyBytes(push.id) > Neighbours.MAX_OBJECT_BYTES) {
        return;
      }
      StoredVersion version = store.read(push.id);
      feed.outbox.soon().copy(push.id, version.stamp(), version.type(), version.body());
    }
    follow(feed, push.id);
    subscribe(feed, push.id, push.left);
  }

  /** Returns whether the copy was not followed before. */
  private boolean follow(Feed feed, long id) {
    store.marking().keep(id); // The node may have made its report already.
    if (!followers.add(id, feed.number)) {
      return false;
    }
    feed.followed++;
    followed++;
    return true;
  }

  /** Returns how many more changes the node had asked to have pushed. */
  private int invalidate(Feed feed, long id) {
    feed.followed--;
    followed--;
    (feed.awaited.remove(id) ? feed.outbox.now() : feed.outbox.soon()).invalidate(id);
    if (!feed.isUntold) {
      feed.isUntold = true;
      untold.add(feed);
    }
    return feed.pushes.remove(id);
  }

  private static void send(Feed feed, long id, StoredVersion version) {
    feed.outbox.now().copy(id, version.stamp(), version.type(), version.body());
    feed.outbox.sendIfLarge(version.body());
  }
}
