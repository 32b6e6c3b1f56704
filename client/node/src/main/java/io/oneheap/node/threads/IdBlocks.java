package io.oneheap.node.threads;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Hands out ids that are never reused. It reserves them a block at a time from a counter in the
 * heap itself, so the stripe needs no message for it. Thread-safe.
 */
final class IdBlocks {
  private static final long BLOCK = Ids.WELL_KNOWN_SERIALS;

  /** The counter is the one entry of a map of its own. Serial numbers below a block are fixed. */
  private static final Ref COUNTERS = new Ref(Ids.of(2, 0));

  private static final long BUCKET = Ids.bucket(COUNTERS.id());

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
    Handle bucket = node.handle(BUCKET);
    node.acquire(strand, bucket, Mode.WRITE);
    try {
      long first = node.read(strand, bucket).get(2) instanceof Long free ? free : BLOCK;
      node.set(strand, bucket, 0, node.handle(COUNTERS.id()));
      node.set(strand, bucket, 1, "serial");
      node.set(strand, bucket, 2, first + BLOCK);
      return first;
    } finally {
      node.release(strand, bucket);
    }
  }
}
