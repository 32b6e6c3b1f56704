package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.LockedRead;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.trace.Promise;
import java.util.Objects;

/** One {@link LockedRead} of a bucket, on a strand of its own. It must miss no saved write. */
final class LookUp {
  private final SimulatedNode node;
  private final LockedCell bucket;
  private final Strand strand;
  private final LockedRead read;
  private final LockUses.OfThread uses;
  private final int savedWrites;
  private boolean hasFailed;

  LookUp(SimulatedCluster cluster, SimulatedNode node, LockedCell bucket, Runnable wake) {
    this.node = node;
    this.bucket = bucket;
    strand = node.core.newStrand(wake);
    read = node.core.lookUp(strand, node.handle(HeapLayout.ROOT), bucket.object);
    savedWrites = bucket.savedWrites();
    uses = cluster.lockUses.newThread();
    uses.asks(bucket.lock);
  }

  /** Returns whether it is over. The other threads' checks judge the causes of failures. */
  boolean advance() {
    try {
      if (hasFailed ? !node.core.release(strand, read.lock()) : read.advance() == null) {
        return false;
      }
    } catch (HeapException e) {
      boolean mustRelease = !hasFailed && read.isReading();
      hasFailed = true;
      if (mustRelease) {
        return advance();
      }
    }
    uses.stopsAsking();
    if (!hasFailed) {
      Slots version = Objects.requireNonNull(read.version());
      Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
          bucket.mayHold(version, savedWrites), "a look-up in %s missed a saved write", bucket);
    }
    return true;
  }
}
