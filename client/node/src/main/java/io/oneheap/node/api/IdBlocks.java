package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Topology;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** What is left of the serial numbers that were last reserved on one stripe. It guards itself. */
  private static final class Block {
    final int stripe;
    long next;
    long end;
    boolean isReserving;

    /** What the last reservation threw, if its stripe was away for the whole time limit. */
    @Nullable HeapException outage;

    Block(int stripe) {
      this.stripe = stripe;
    }
  }

  IdBlocks(Node node) {
    this.node = node;
  }

  long next(int partition) {
    Block block = byStripe[node.stripeOf(Ids.of(1, partition))];
    while (true) {
      synchronized (block) {
        awaitReservation(block);
        if (block.next != block.end) {
          return Ids.of(block.next++, partition);
        }
        block.isReserving = true;
      }
      refill(block);
    }
  }

  /** The waiters share an outage, or each would start the time limit afresh. */
  private static void awaitReservation(Block block) {
    HeapException earlier = block.outage;
    boolean interrupted = false;
    while (block.isReserving && block.outage == earlier) {
      try {
        block.wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    HeapException outage = block.outage;
    if (outage != null && outage != earlier && block.next == block.end) {
      throw Failures.like(outage).get();
    }
  }

  private void refill(Block block) {
    long first = 0;
    HeapException outage = null;
    try {
      first = reserve(block.stripe);
    } catch (HeapUnavailableException | OutcomeUnknownException e) {
      outage = e;
      throw e;
    } finally {
      synchronized (block) {
        block.next = first;
        block.end = first == 0 ? 0 : first + BLOCK;
        block.outage = outage == null ? block.outage : outage;
        block.isReserving = false;
        block.notifyAll();
      }
    }
  }

  /** Uses a strand of its own, so that the caller's drafts stay private. */
  private long reserve(int stripe) {
    Strand strand = node.newOwnStrand();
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
