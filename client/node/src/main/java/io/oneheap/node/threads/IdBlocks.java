package io.oneheap.node.threads;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Topology;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/**
 * Hands out ids that are never reused. It reserves them a block at a time from a counter in the
 * heap itself, so a stripe needs no message for it. Each stripe has its own counter, so a new
 * object needs no other stripe. Thread-safe.
 */
final class IdBlocks {
  private static final long BLOCK = Ids.WELL_KNOWN_SERIALS;

  private final Node node;
  private final Block[] byStripe =
      IntStream.range(0, Topology.MAX_STRIPES).mapToObj(Block::new).toArray(Block[]::new);

  /** What is left of the serial numbers that were last reserved on one stripe. */
  private static final class Block {
    final ReentrantLock mutex = new ReentrantLock();
    final int stripe;
    long next;
    long end;

    Block(int stripe) {
      this.stripe = stripe;
    }
  }

  IdBlocks(Node node) {
    this.node = node;
  }

  long next(int partition) {
    Block block = byStripe[node.stripeOf(Ids.of(1, partition))];
    block.mutex.lock();
    try {
      if (block.next == block.end) {
        block.next = reserve(block.stripe);
        block.end = block.next + BLOCK;
      }
      return Ids.of(block.next++, partition);
    } finally {
      block.mutex.unlock();
    }
  }

  /** Uses a strand of its own, so that the caller's drafts stay private. */
  private long reserve(int stripe) {
    Strand strand = node.newStrand();
    Handle bucket = node.handle(Ids.bucket(Ids.counter(stripe)));
    node.acquire(strand, bucket, Mode.WRITE);
    try {
      long first =
          node.read(strand, bucket).get(BucketLayout.VALUE) instanceof Long free
              ? free
              : Ids.firstSerial(stripe);
      node.set(strand, bucket, BucketLayout.OWNER, node.handle(Ids.counter(stripe)));
      node.set(strand, bucket, BucketLayout.KEY, "serial");
      node.set(strand, bucket, BucketLayout.VALUE, first + BLOCK);
      return first;
    } finally {
      node.release(strand, bucket);
    }
  }
}
