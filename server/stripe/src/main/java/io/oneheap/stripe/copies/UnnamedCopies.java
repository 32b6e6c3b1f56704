package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.RunFilter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The copies that one node has kept from its last connection, until it has named them all. It
 * counts as a follower of every object that passes its filter, until that is invalidated.
 */
final class UnnamedCopies {
  /** Past this, an object may be invalidated twice, which does no harm. */
  private static final int MAX_INVALIDATED_RUNS = 1 << 14;

  final NodeCopies node;

  /** Whether a slice of names is on its way, and since when. */
  boolean isAsked;

  long askedAtNanos;

  private final RunFilter filter;

  /** The runs of which the connection has followed anything. */
  private final RunFilter followed;

  /** For each run, a bit for each object that has been invalidated. */
  private final Long2IntOpenHashMap invalidated = new Long2IntOpenHashMap();

  UnnamedCopies(NodeCopies node, RunFilter filter) {
    this.node = node;
    this.filter = filter;
    this.followed = filter.emptied();
  }

  /** Notes that an object is followed. Returns whether it is surely the first of its run. */
  boolean follow(long id) {
    boolean isFirst = !followed.mayHave(RunFilter.hashOf(id));
    followed.add(id);
    return isFirst;
  }

  /** {@code hash} is the id's {@link RunFilter#hashOf}. */
  boolean mayInclude(long id, long hash) {
    return filter.mayHave(hash) && (invalidated.get(Ids.run(id)) & bitOf(id)) == 0;
  }

  /** Returns whether the object may be among these, so that the node must be told. */
  boolean remove(long id, long hash) {
    boolean mayHave = mayInclude(id, hash);
    if (mayHave && invalidated.size() < MAX_INVALIDATED_RUNS) {
      invalidated.addTo(Ids.run(id), bitOf(id));
    }
    return mayHave;
  }

  /**
   * Returns those of some {@link KeptRuns#OBJECTS objects} of a run whose names have not crossed
   * their invalidations.
   */
  long stillGood(long run, long objects) {
    return objects & ~Integer.toUnsignedLong(invalidated.get(run));
  }

  private static int bitOf(long id) {
    return 1 << Ids.placeInRun(id);
  }
}
