package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Shared;
import org.jspecify.annotations.Nullable;

/** Shares a {@link BucketMap}'s keys and values, and drafts them in their buckets. */
final class EntryStore {
  private final Contents contents;
  private final BucketTable table;

  EntryStore(Contents contents, BucketTable table) {
    this.contents = contents;
    this.table = table;
  }

  /** A null removes the entry. */
  void save(Strand strand, Handle bucket, int entry, Object key, @Nullable Object value) {
    int partition = Ids.partition(bucket.id());
    if (entry == ABSENT && value != null) {
      @Nullable Object[] pair =
          Shared.encodeAll(new Object[] {key, value}, partition, contents.name());
      table.append(strand, bucket, pair[0], pair[1]);
    } else if (value != null) {
      table.replace(strand, bucket, entry, Shared.encode(value, partition, contents.name()));
    } else if (entry != ABSENT) {
      table.remove(strand, bucket, entry);
    }
  }

  /** A key that is compared by identity hashes by its id, so it has to be shared first. */
  long bucketToWrite(Object key) {
    KeyHash.requireStable(key);
    long hash = KeyHash.of(key);
    if (hash == KeyHash.NONE) {
      Shared.encode(key, Ids.partition(contents.handle().id()), contents.name());
      hash = KeyHash.of(key);
    }
    if (hash == KeyHash.NONE) {
      throw new UnshareableException(
          key.getClass().getName()
              + " cannot be a shared ConcurrentHashMap's key: an accessor gives a new object on each"
              + " call, so no node could find the entry. Use a key of strings, numbers or List.of.");
    }
    return table.bucketId(hash);
  }
}
