package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code clear} wait for the functions that are making values for absent keys, which no scan
 * shows. Each holds a read lock on its key's stripe, and {@code clear} passes through them all. A
 * stripe has two, so that new functions can take one while {@code clear} waits at the other.
 *
 * <p>Every wait here ends, since a function may need a lock that one JVM does not have: a web
 * session's, or one that an atomic body keeps. A function in such a body takes no part.
 */
final class Loads {
  private static final long FIRST_TRY_NANOS = Duration.ofMillis(100).toNanos();

  /** Two calls of {@code clear} can block both locks, for functions that wait for this one. */
  private static final int TRIES = 6;

  // How long clear waits at one lock, with and without a shared lock of its own or a parent's.
  private static final long LOCKED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long UNLOCKED_NANOS = Duration.ofSeconds(20).toNanos();

  private final Node node;
  private final BucketTable table;

  /** By side, and then by stripe. */
  private volatile List<List<String>> names = List.of();

  private volatile int lastFreeSide;

  Loads(Node node, BucketTable table) {
    this.node = node;
    this.table = table;
  }

  private Handle lock(int side, int stripe) {
    if (names.isEmpty()) {
      names = List.of(table.namesByStripe("the loads"), table.namesByStripe("the other loads"));
    }
    return table.bucket(names.get(side).get(stripe));
  }

  /** One call's function. Close it once the key's bucket is released. */
  final class Load implements AutoCloseable {
    private final Strand strand;
    private @Nullable Handle held;

    Load(Strand strand) {
      this.strand = strand;
    }

    void begin(Handle bucket) {
      int side = lastFreeSide;
      for (int tries = 0; tries < TRIES && !strand.isAtomic(); tries++, side = 1 - side) {
        Handle lock = lock(side, node.stripeOf(bucket.id()));
        if (node.lookUps.acquireUnlessKept(strand, lock, Mode.READ, FIRST_TRY_NANOS << tries)) {
          held = lock;
          lastFreeSide = side;
          return;
        }
      }
    }

    @Override
    public void close() {
      if (held != null) {
        node.releaseBehindWrites(strand, held);
      }
    }
  }

  Load open(Strand strand) {
    return new Load(strand);
  }

  /** Waits for the running functions. A shipped section need not: its scan will send it back. */
  void await(Strand callers) {
    if (callers.shipped != null) {
      return;
    }
    long patience = callers.holds.count() > 0 || callers.isTask() ? LOCKED_NANOS : UNLOCKED_NANOS;
    Strand strand = node.newStrand();
    for (int stripe = 0; stripe < node.stripes(); stripe++) {
      for (Handle lock : List.of(lock(0, stripe), lock(1, stripe))) {
        if (callers.holds.on(lock) == null) {
          if (!node.lookUps.acquireUnlessKept(strand, lock, Mode.WRITE, patience)) {
            return; // A request for the other lock could keep all new functions out.
          }
          node.releaseSpent(strand, lock);
        }
      }
    }
  }
}
