package io.oneheap.runtime.collections;

import io.oneheap.UnshareableException;
import io.oneheap.node.Handle;
import io.oneheap.node.Node;
import io.oneheap.node.Strand;
import java.util.Iterator;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Moves the entries that a concurrent map had when it was shared into their buckets, before any
 * call reads those. It writes on a strand of its own, so the caller's writes stay private.
 *
 * <p>The map's one slot says whether entries are still to come. If the move fails, the next call on
 * this node makes it again, and until then other nodes refuse to use the map.
 */
final class BucketLoader {
  private static final int INCOMPLETE = 0;
  private static final int CHUNK_ENTRIES = 8192;

  private final Shell shell;
  private final BucketMap<?, ?> map;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile boolean done;

  BucketLoader(Shell shell, BucketMap<?, ?> map) {
    this.shell = shell;
    this.map = map;
  }

  static @Nullable Object[] image(@Nullable Object[] pairs) {
    return new Object[] {pairs.length > 0};
  }

  void finish() {
    if (done) {
      return;
    }
    lock.lock();
    try {
      if (!done) {
        load();
        done = true;
      }
    } finally {
      lock.unlock();
    }
  }

  private void load() {
    Node node = map.contents.node();
    Strand strand = node.newStrand();
    Handle handle = map.contents.handle();
    Iterator<?> plain = shell.oneheapIteratePlain();
    if (plain.hasNext()) {
      while (plain.hasNext()) {
        map.store(strand, Storage.pairs(shell, plain, CHUNK_ENTRIES));
      }
      // Any write lock will do, and the program may hold the map's own.
      map.table.write(
          strand,
          map.table.bucket(KeyHash.NONE),
          unused -> {
            node.set(strand, handle, INCOMPLETE, false);
            return null;
          });
      shell.oneheapClearPlain();
    } else if (Boolean.TRUE.equals(node.read(strand, handle).get(INCOMPLETE))) {
      throw new UnshareableException(
          "The node that shared this ConcurrentHashMap failed to save all of its entries."
              + " Use the map again on that node, or replace it.");
    }
  }
}
