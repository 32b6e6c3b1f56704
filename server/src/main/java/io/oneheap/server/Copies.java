package io.oneheap.server;

import io.oneheap.protocol.Want;
import io.oneheap.server.Outboxes.Outbox;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashSet;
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

  private final ObjectStore store;
  private final Neighbours neighbours;
  private final IdIndex followers = new IdIndex();
  private final Int2ObjectOpenHashMap<Feed> feeds = new Int2ObjectOpenHashMap<>();
  private final Set<Feed> behind = new LinkedHashSet<>();
  private int lastFeedNumber;

  /** How many of the entries in {@link #followers} belong to open connections. */
  private long followed;

  Copies(ObjectStore store) {
    this.store = store;
    this.neighbours = new Neighbours(store);
  }

  Feed open(Outbox outbox) {
    lastFeedNumber = Math.incrementExact(lastFeedNumber);
    Feed feed = new Feed(lastFeedNumber, outbox, this);
    feeds.put(feed.number, feed);
    return feed;
  }

  void close(Feed feed) {
    feeds.remove(feed.number);
    behind.remove(feed);
    followed -= feed.followed;
  }

  void fellBehind(Feed feed) {
    behind.add(feed);
  }

  /** Makes those answers that have been waiting for room, and now have it. */
  void catchUp() {
    behind.removeIf(Feed::catchUp);
  }

  void tick() {
    if (4 * (followers.size() - followed) > followed) {
      followers.sweepNextShard(number -> !feeds.containsKey(number));
    }
  }

  void answerUnlessFollowed(Feed feed, Want want) {
    if (!followers.contains(want.id(), feed.number)) {
      answer(feed, want);
    }
  }

  void answer(Feed feed, Want want) {
    follow(feed, want.id());
    // Stamp 0 names no one version: a bucket is back at it whenever it is emptied.
    if (want.stamp() > 0 && want.stamp() == store.stamp(want.id())) {
      feed.outbox.now().unchanged(want.id(), want.stamp());
      return;
    }
    if (want.stamp() == Want.NO_COPY) {
      sendNeighbours(feed, want.id());
    }
    send(feed, want.id(), store.read(want.id()));
  }

  /** These go first, so that the thread that waits for the object wakes with all in place. */
  void sendNeighbours(Feed feed, long start) {
    neighbours.walk(
        start, id -> id != start && follow(feed, id), (id, version) -> send(feed, id, version));
  }

  void page(Feed feed, long request, long map, long afterBucket, int limit) {
    long[] buckets = store.buckets(map, afterBucket, limit + 1);
    int count = 0;
    for (long bytes = 0; count < Math.min(limit, buckets.length) && bytes < PAGE_BYTES; count++) {
      if (follow(feed, buckets[count])) {
        ObjectStore.Version version = store.read(buckets[count]);
        bytes += version.body().remaining();
        send(feed, buckets[count], version);
      }
    }
    boolean more = count < buckets.length;
    feed.outbox.now().page(request, store.entries(map), Arrays.copyOf(buckets, count), more);
  }

  void drop(Feed feed, long[] ids) {
    for (long id : ids) {
      if (followers.remove(id, feed.number)) {
        invalidate(feed.number, id);
      }
    }
  }

  /** Invalidates the copies that a batch has outdated, except its writer's own. */
  void changed(ObjectStore.Outcome outcome, @Nullable Feed writer) {
    int kept = writer == null ? IdIndex.NONE : writer.number;
    for (int i = 0; i < outcome.changed().size(); i++) {
      long id = outcome.changed().getLong(i);
      followers.removeOthers(id, kept, number -> invalidate(number, id));
    }
    for (int i = 0; writer != null && i < outcome.created().size(); i++) {
      follow(writer, outcome.created().getLong(i));
    }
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

  private void invalidate(int follower, long id) {
    Feed feed = feeds.get(follower);
    if (feed != null) {
      feed.followed--;
      followed--;
      feed.outbox.soon().invalidate(id);
    }
  }

  private static void send(Feed feed, long id, ObjectStore.Version version) {
    feed.outbox.now().copy(id, version.stamp(), version.type(), version.body());
    feed.outbox.sendIfLarge(version.body());
  }
}
