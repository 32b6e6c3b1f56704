package io.oneheap.node.object;

import io.oneheap.protocol.Exposures;

/**
 * A lock's exposed blocks that wrote nothing. Such a block may have been told, as by a socket, of a
 * change that no stamp of the lock covers. So a rendering that began inside one asks the stripes
 * again. Here, each block has its end in place of a stamp.
 *
 * <p>The lock's writer calls {@link #ended}, perhaps with no mutex. The rest is under the mutex.
 */
public final class SilentBlocks {
  /** This node's, by its clock. */
  private final Exposures.Log own = new Exposures.Log();

  /** Those that came with the grant, by its stripe's clock. */
  private final Exposures.Log granted = new Exposures.Log();

  private long firstUnreturnedEnd = Exposures.NEVER;

  /** When the first was exposed that has ended during the present recall. */
  private long inRecallAt = Exposures.NEVER;

  public void ended(long exposedAt, long now, boolean isRecalled) {
    own.add(exposedAt, now);
    firstUnreturnedEnd = Math.min(firstUnreturnedEnd, now);
    if (isRecalled) {
      inRecallAt = Math.min(inRecallAt, exposedAt);
    }
  }

  public void granted(Exposures blocks) {
    granted.set(blocks);
  }

  /** Returns whether one of this node's was exposed at some time between two. */
  public boolean ownOverlap(long from, long to) {
    return own.get().stampAt(to) > from;
  }

  /** Does the same for other nodes', by the stripe's clock. */
  public boolean othersOverlap(long from, long to) {
    return granted.get().stampAt(to) > from;
  }

  /** Returns those of this node's that the stripe has yet to be told of. */
  public Exposures takeUnreturned() {
    long from = firstUnreturnedEnd;
    firstUnreturnedEnd = Exposures.NEVER;
    return from == Exposures.NEVER ? Exposures.NONE : own.get().from(from);
  }

  /** Returns when the first was exposed that has ended during this recall. */
  public long takeEndedInRecall() {
    long time = inRecallAt;
    inRecallAt = Exposures.NEVER;
    return time;
  }
}
