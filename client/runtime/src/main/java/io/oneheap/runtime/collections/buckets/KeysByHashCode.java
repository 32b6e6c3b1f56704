package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.Shared;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index of any size, in a second table. It serves a node that has passed its {@link HashCheck}.
 * A change needs the lock of {@link #bucketOf}, as well as the guard's write lock.
 */
record KeysByHashCode(BucketTable table, IndexLog log, Contents contents) implements TextIndex {
  @Override
  public @Nullable Long get(Object key) {
    return placeIn(read(bucketOf(key)), key);
  }

  @Override
  public @Nullable Long putIfAbsent(Object key, long place) {
    Handle bucket = bucketOf(key);
    Long present = placeIn(read(bucket), key);
    if (present == null) {
      Object stored = Shared.encode(key, Ids.partition(bucket.id()), contents.name());
      log.append(bucket.id());
      table.append(strand(), bucket, stored, place);
    }
    return present;
  }

  @Override
  public void remove(Object key, long place) {
    Handle bucket = bucketOf(key);
    Slots version = read(bucket);
    if (Long.valueOf(place).equals(placeIn(version, key))) {
      table.remove(strand(), bucket, find(version, key));
    }
  }

  /** Tells whether this node would put each key of these buckets where it is. */
  boolean hashesAlike(List<Handle> buckets) {
    contents.node().prefetch(buckets);
    for (Handle bucket : buckets) {
      Slots version = read(bucket);
      for (int entry : entriesOfKeys(version)) {
        Object key = readableKey(version, entry);
        if (key != null && table.bucketId(KeyHash.byHashCodes(key)) != bucket.id()) {
          return false;
        }
      }
    }
    return true;
  }

  /** A key that this node cannot read is equal to none that it has. */
  private @Nullable Object readableKey(Slots version, int entry) {
    try {
      return contents.get(version, entry + KEY);
    } catch (UnshareableException e) {
      return null;
    }
  }

  void forEach(BiConsumer<Object, Long> action) {
    allPages(
        buckets -> {
          contents.node().prefetch(buckets);
          for (Handle bucket : buckets) {
            Slots version = read(bucket);
            for (int entry : entriesOfKeys(version)) {
              Long place = (Long) requireNonNull(version.get(entry + VALUE));
              action.accept(contents.get(version, entry + KEY), place);
            }
          }
          return true;
        });
  }

  /** Tests the saved buckets, a page at a time, until a test fails. */
  boolean allPages(Predicate<List<Handle>> test) {
    for (long after = 0; ; ) {
      Page page = table.scan(strand(), after, ReadAhead.maxWindow(contents.node()));
      if (!test.test(page.buckets())) {
        return false;
      } else if (!page.more()) {
        return true;
      }
      after = page.buckets().get(page.buckets().size() - 1).id();
    }
  }

  /** Leaves out the log's pages, and the samples that data format 4 kept. */
  private int[] entriesOfKeys(Slots version) {
    return Arrays.stream(table.entries(version))
        .filter(entry -> version.get(entry + VALUE) instanceof Long)
        .toArray();
  }

  private Slots read(Handle bucket) {
    return contents.node().read(strand(), bucket);
  }

  private @Nullable Long placeIn(Slots version, Object key) {
    int entry = find(version, key);
    return entry == ABSENT ? null : (Long) version.get(entry + VALUE);
  }

  private int find(Slots version, Object key) {
    return table.find(version, at -> key.equals(contents.get(version, at + KEY)));
  }

  Handle bucketOf(Object key) {
    return contents.node().handle(table.bucketId(KeyHash.byHashCodes(key)));
  }

  private Strand strand() {
    return contents.node().strand();
  }
}
