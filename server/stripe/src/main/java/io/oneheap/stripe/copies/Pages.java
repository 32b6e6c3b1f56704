package io.oneheap.stripe.copies;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Want;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.StoredVersion;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;

/** Answers the requests of walks: for a map's buckets, and for the objects that are read next. */
public final class Pages {
  /** A page ends with the bucket that takes its copies past this size. */
  public static final int PAGE_BYTES = 1 << 20;

  private static final int WARMED_AT_ONCE = 32;

  private final CopyTracker copies;
  private final ObjectStore store;
  private final PartWaits waits;
  private final Neighbours neighbours;

  /** Of the answer that is being made. */
  private long bytesLeft;

  Pages(CopyTracker copies, ObjectStore store, PartWaits waits, Neighbours neighbours) {
    this.copies = copies;
    this.store = store;
    this.waits = waits;
    this.neighbours = neighbours;
  }

  public void scan(NodeCopies node, long request, long map, long afterBucket, int limit) {
    Runnable answer =
        () ->
            page(
                node,
                request,
                store.entries(map),
                store.buckets(map, afterBucket, limit + 1),
                limit);
    long stamp = waits.lastVote(); // Waiting for later parts too could take for ever.
    node.stream.submit(() -> waits.afterChangesTo(map, stamp, node.stream, answer));
  }

  /**
   * Sends a page that starts with the first of {@code buckets}, after the copies of its buckets.
   */
  public void page(NodeCopies node, long request, long entries, long[] buckets, int limit) {
    if (limit > 0) {
      node.stream.outbox.now().pageBegins(request);
    }
    int count = 0;
    for (long bytes = 0; count < Math.min(limit, buckets.length) && bytes < PAGE_BYTES; count++) {
      if (copies.followIfSettled(node, buckets[count])) {
        StoredVersion version = store.read(buckets[count]);
        bytes += version.body().remaining();
        CopyTracker.send(node, buckets[count], version);
      }
    }
    boolean more = count < buckets.length;
    node.stream.outbox.now().page(request, entries, Arrays.copyOf(buckets, count), more);
  }

  /**
   * Sends the first of these objects that fit. It passes over one that could never fit, is absent
   * or may not be shown now. A thread that reads such an object fetches it then.
   */
  public void ahead(
      NodeCopies node, long request, List<Want> wants, int maxBytes, boolean withParts) {
    node.stream.outbox.now().pageBegins(request);
    LongList ids = LongArrayList.toList(wants.stream().mapToLong(Want::id));
    bytesLeft = maxBytes;
    int done = 0;
    for (; done < wants.size(); done++) {
      if (done % WARMED_AT_ONCE == 0) {
        store.warm(ids.subList(done, Math.min(ids.size(), done + WARMED_AT_ONCE)));
      }
      long id = ids.getLong(done);
      long size = store.bodyBytes(id);
      if (size > maxBytes || store.isElsewhere(id) || store.stamp(id) == 0) {
        continue;
      }
      if (size > bytesLeft) {
        break;
      } else if (copies.followIfSettled(node, id)) {
        answer(node, wants.get(done), withParts);
        bytesLeft -= size + Limits.AHEAD_BYTES_PER_OBJECT;
      }
    }
    node.stream.outbox.now().page(request, done, new long[0], done < wants.size());
  }

  private void answer(NodeCopies node, Want want, boolean withParts) {
    if (want.stamp() != Want.NO_COPY) {
      copies.bringUpToDate(node, want);
      return;
    } else if (withParts) {
      neighbours.walk(
          want.id(),
          id -> copies.followIfSettled(node, id),
          (id, version) -> {
            bytesLeft -= version.body().remaining() + Limits.AHEAD_BYTES_PER_OBJECT;
            CopyTracker.send(node, id, version);
          });
    }
    CopyTracker.send(node, want.id(), store.read(want.id()));
  }
}
