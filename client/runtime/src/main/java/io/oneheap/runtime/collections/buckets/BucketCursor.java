package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.collections.maps.SharedMap;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a concurrent map a page of buckets at a time, with no locks. It meets each entry that is
 * there throughout exactly once, and may or may not meet the others.
 */
final class BucketCursor<K, V> implements SharedMap.Cursor<K, V> {
  private static final int FIRST_PAGE_BUCKETS = 32;

  private record Place(Handle bucket, Slots version, int entry) {}

  private final BucketMap<K, V> map;
  private final Node node;
  private final List<Place> page = new ArrayList<>();
  private int pageBuckets = FIRST_PAGE_BUCKETS;
  private long afterBucket;
  private boolean morePages = true;
  private int next;

  /** A bit for each part of an entry that this page has fetched ahead. */
  private int partsAsked;

  private Place current;

  private @Nullable LongConsumer atEnd;
  private long met;

  /** Tells {@code atEnd} how many entries it has met, once the caller finds that none is left. */
  BucketCursor(BucketMap<K, V> map, @Nullable LongConsumer atEnd) {
    this.atEnd = atEnd;
    this.map = map;
    node = map.contents.node();
    current = new Place(map.contents.handle(), Slots.of(), BucketTable.ABSENT);
  }

  @Override
  public boolean hasNext() {
    while (next == page.size() && morePages) {
      turnPage();
    }
    if (next == page.size() && atEnd != null) {
      atEnd.accept(met);
      atEnd = null;
    }
    return next < page.size();
  }

  private void turnPage() {
    Page scanned = map.table.scan(node.strand(), afterBucket, pageBuckets);
    if (node.strand().readView().isPinned) {
      node.prefetch(scanned.buckets()); // The page has brought only their latest versions.
    }
    List<Place> places = new ArrayList<>();
    for (Handle bucket : scanned.buckets()) {
      Slots version = Shared.read(bucket);
      for (int entry : map.table.entries(version)) {
        places.add(new Place(bucket, version, entry));
      }
    }
    node.lookUps.requireUncollected(node.strand(), map.contents.handle());
    // Nothing changes until every read has succeeded, so the caller may try again.
    page.clear();
    page.addAll(places);
    scanned.buckets().forEach(bucket -> afterBucket = bucket.id());
    morePages = scanned.more();
    pageBuckets = Math.min(2 * pageBuckets, ReadAhead.maxWindow(node));
    next = 0;
    partsAsked = 0;
  }

  @Override
  public void advance() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    current = page.get(next++);
    met++;
  }

  Handle bucket() {
    return current.bucket;
  }

  @Override
  public K key() {
    return read(BucketLayout.KEY);
  }

  @Override
  public V value() {
    Places.sawKey(current.bucket.id(), null, current.version, current.entry + BucketLayout.VALUE);
    return read(BucketLayout.VALUE);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private <T> T read(int part) {
    if ((partsAsked & 1 << part) == 0) {
      partsAsked |= 1 << part;
      node.prefetch(
          page.stream()
              .filter(place -> place.version.get(place.entry + part) instanceof Ref)
              .map(place -> node.resolve(place.version, place.entry + part))
              .toList());
    }
    return map.contents.get(current.version, current.entry + part);
  }

  @Override
  public void remove() {
    map.remove(key());
  }
}
