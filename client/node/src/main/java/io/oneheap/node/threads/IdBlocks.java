package io.oneheap.node.threads;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Hands out ids that are never reused. It reserves them a block at a time from a counter in the
 * heap itself, so the stripe needs no message for it. Thread-safe.
 */
final class IdBlocks {
  private static final long BLOCK = Ids.WELL_KNOWN_SERIALS;

  private final ReentrantLock mutex = new ReentrantLock();
  private final Node node;
  private long next;
  private long end;

  IdBlocks(Node node) {
    this.node = node;
  }

  long next(int partition) {
    mutex.lock();
    try {
      if (next == end) {
        next = reserve();
        end = next + BLOCK;
      }
      return Ids.of(next++, partition);
    } finally {
      mutex.unlock();
    }
  }

  /** Uses a strand of its own, so that the caller's drafts stay private. */
  private long reserve() {
    Strand strand = node.newStrand();
    Handle bucket = node.handle(Ids.SERIAL_COUNTER);
    node.acquire(strand, bucket, Mode.WRITE);
    try {
      long first =
          node.read(strand, bucket).get(BucketLayout.VALUE) instanceof Long free ? free : BLOCK;
      node.set(strand, bucket, BucketLayout.OWNER, node.handle(Ids.COUNTERS));
      node.set(strand, bucket, BucketLayout.KEY, "serial");
      node.set(strand, bucket, BucketLayout.VALUE, first + BLOCK);
      return first;
    } finally {
      node.release(strand, bucket);
    }
  }
}
