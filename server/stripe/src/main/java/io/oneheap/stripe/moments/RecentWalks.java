package io.oneheap.stripe.moments;

import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.EntryChanges;
import io.oneheap.stripe.commit.SavedState;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link EntryChanges} of the latest scans, so that each page goes on from the last. */
final class RecentWalks {
  private static final int BYTES_PER_WALK = 4 << 10;
  private static final int BYTES_PER_BUCKET = 12;

  /** A move changes which buckets count. */
  private record Key(long map, long stamp, long handovers) {}

  private final SavedState saved;
  private final long maxBytes;

  /** The least lately used is first. */
  private final Object2ObjectLinkedOpenHashMap<Key, EntryChanges> walks =
      new Object2ObjectLinkedOpenHashMap<>();

  private long bytes;

  /** It takes {@code maxBytes} of Java heap, or what one walk needs. */
  RecentWalks(SavedState saved, long maxBytes) {
    this.saved = saved;
    this.maxBytes = maxBytes;
  }

  /** Returns null if it needs more work. The store's past must reach back to the stamp. */
  @Nullable EntryChanges changesSince(long map, long stamp, Allowance work) {
    Key key = new Key(map, stamp, saved.partitions().handovers());
    EntryChanges changes = walks.remove(key);
    if (changes == null) {
      changes = saved.store().past().entryChanges(map, stamp, saved.partitions()::owns);
    } else {
      bytes -= bytesOf(changes);
    }
    boolean isWhole = changes.catchUp(work);
    bytes += bytesOf(changes);
    while (bytes > maxBytes && !walks.isEmpty()) {
      bytes -= bytesOf(walks.removeFirst());
    }
    walks.put(key, changes);
    return isWhole ? changes : null;
  }

  private static long bytesOf(EntryChanges changes) {
    return BYTES_PER_WALK + (long) BYTES_PER_BUCKET * changes.shrunkCount();
  }
}
