package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.OWNER;
import static io.oneheap.protocol.BucketLayout.VALUE;

import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.maps.SharedMap;
import io.oneheap.runtime.collections.maps.UnreadEntry;
import io.oneheap.runtime.sharing.Shared;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a concurrent map a page of buckets at a time, with no locks. It meets each entry that is
 * there throughout exactly once, and may or may not meet the others.
 */
final class BucketCursor<K, V> implements SharedMap.Cursor<K, V> {
  private final BucketMap<K, V> map;

  /** For each part of an entry. The owner's stands for the buckets. */
  private final Trail[] trails;

  private BucketPage page;
  private int current;
  private int next;

  /** Whether {@link #hasNext} has said that the next entry is there. */
  private boolean isPromised;

  private @Nullable BucketPage following;

  /** How many of that page's first entries this thread has removed. */
  private int skippedAhead;

  /** The entries that it passed since an unsaved change removed them. That may yet be undone. */
  private @Nullable BucketPage doubtful;

  private long afterBucket;
  private boolean morePages;
  private @Nullable LongConsumer atEnd;
  private long met;

  /**
   * Tells {@code atEnd} how many entries it has met, once the caller finds that none is left. Only
   * the program's own walks have one.
   */
  BucketCursor(BucketMap<K, V> map, @Nullable LongConsumer atEnd) {
    this.atEnd = atEnd;
    this.map = map;
    Trail buckets = new Trail();
    trails = new Trail[] {buckets, new Trail(buckets), new Trail(buckets)};
    page = new BucketPage(map, trails);
    morePages = true;
  }

  private BucketCursor(BucketCursor<K, V> whole, BucketPage only) {
    map = whole.map;
    trails = whole.trails;
    page = only;
  }

  @Override
  public boolean hasNext() {
    while (!isPromised && (next < page.size() || findFollowing() != null)) {
      if (next < page.size()) {
        isPromised = isStillThere(page, next);
        next += isPromised ? 0 : 1;
      } else {
        BucketPage ahead = Objects.requireNonNull(following);
        isPromised = isStillThere(ahead, skippedAhead);
        if (!isPromised && ++skippedAhead == ahead.size()) {
          ahead.pass();
          following = null;
          skippedAhead = 0;
        }
      }
    }
    if (isPromised) {
      return true;
    }
    page.pass();
    if (atEnd != null) {
      atEnd.accept(met);
      atEnd = null;
    }
    return false;
  }

  private boolean isStillThere(BucketPage home, int index) {
    boolean isThere = home.catchUp(index);
    if (!isThere && home.hasDraft(index)) {
      doubtful = doubtful == null ? new BucketPage(map, trails) : doubtful;
      doubtful.add(home, index);
    }
    return isThere;
  }

  /** Returns the next page that has an entry, if there is one. */
  private @Nullable BucketPage findFollowing() {
    while (following == null && morePages) {
      Trail trail = trails[OWNER];
      Page scanned =
          map.table.scan(map.contents.node().strand(), afterBucket, trail.window(), trail);
      BucketPage found = new BucketPage(map, trails);
      found.fill(scanned);
      // Nothing changes until every read has succeeded, so the caller may try again.
      following = found.size() == 0 ? null : found;
      long before = afterBucket;
      scanned.buckets().forEach(bucket -> afterBucket = bucket.id());
      morePages = scanned.more();
      if (atEnd != null) {
        map.overwrites.sawKeys(found, before, morePages ? afterBucket : Long.MAX_VALUE);
      }
    }
    if (following == null && doubtful != null && !doubtful.hasDraft(0)) {
      following = doubtful;
      doubtful = null;
    }
    return following;
  }

  @Override
  public void advance() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    } else if (next == page.size() && following != null) {
      boolean looksAhead = page.hasFetched();
      page.pass();
      page = following;
      following = null;
      next = skippedAhead;
      skippedAhead = 0;
      if (looksAhead) {
        findFollowing();
      }
    }
    page.catchUp(next);
    current = next++;
    isPromised = false;
    met++;
  }

  /** Hands the next page over to another cursor. Returns null if there is none. */
  @Nullable BucketCursor<K, V> split() {
    BucketPage taken = findFollowing();
    if (taken == null) {
      return null;
    }
    following = null;
    skippedAhead = 0;
    isPromised &= next < page.size();
    met += taken.size();
    return new BucketCursor<>(this, taken);
  }

  /** Returns how many entries are left, or the highest long if that is unknown. */
  long estimateSize() {
    return morePages || following != null ? Long.MAX_VALUE : page.size() - next;
  }

  Handle bucket() {
    return page.bucket(current);
  }

  @Override
  public K key() {
    return page.read(current, KEY, following);
  }

  @Override
  public V value() {
    page.seeValue(current);
    return page.read(current, VALUE, following);
  }

  /** A value that this node has yet to meet is fetched only if the entry is asked for it. */
  @Override
  public Map.Entry<K, V> entry(SharedMap<K, V> written) {
    if (!(page.seeValue(current) instanceof Handle value)
        || value.isCached()
        || value.instance() != null) {
      return SharedMap.Cursor.super.entry(written);
    }
    BucketPage home = page;
    int index = current;
    Thread walker = Thread.currentThread();
    return new UnreadEntry<>(
        written,
        key(),
        () ->
            walker == Thread.currentThread()
                ? home.read(index, VALUE, home == page ? following : null)
                : Contents.cast(Shared.decode(value)));
  }

  @Override
  public void remove() {
    map.removeKey(key());
  }
}
