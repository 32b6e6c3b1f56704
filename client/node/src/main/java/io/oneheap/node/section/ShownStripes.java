package io.oneheap.node.section;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stripes whose objects a moment has shown, and for each a stamp through which those objects
 * are known not to have changed. The moment may take any stamp up to the lowest of these.
 */
public final class ShownStripes {
  private static final int MAX_OBJECTS = 100_000;

  private long stripes;
  private long[] unchangedThrough;

  /** How far each stream had come by then. A covered copy is known to last beyond that. */
  private long[] heardThrough;

  private long lowest = Long.MAX_VALUE;

  /** The ids of all that was shown, or null if only its bits are known. */
  private @Nullable LongSet objects;

  private @Nullable Recheck recheck;

  ShownStripes(int count) {
    unchangedThrough = new long[count];
    heardThrough = new long[count];
  }

  /** Returns the set of them. */
  public long stripes() {
    return stripes;
  }

  /** Returns the place in a stripe's stream after which any change to what was shown comes. */
  public long heardThrough(int stripe) {
    return heardThrough[stripe];
  }

  /** Returns the latest stamp that suits all that was shown, or the greatest number. */
  public long lowest() {
    return lowest;
  }

  /**
   * Notes a read of a copy that was loaded after its stripe had reached {@code through}, and that
   * lasts up to {@code good}.
   */
  void add(int stripe, long through, long good) {
    if ((stripes >>> stripe & 1) == 0) {
      if (stripe >= unchangedThrough.length) { // The strand is older than the node's first join.
        unchangedThrough = Arrays.copyOf(unchangedThrough, stripe + 1);
        heardThrough = Arrays.copyOf(heardThrough, stripe + 1);
      }
      heardThrough[stripe] = through;
      unchangedThrough[stripe] = good;
      stripes |= 1L << stripe;
    } else if (good < unchangedThrough[stripe]) {
      unchangedThrough[stripe] = good;
    }
    lowest = Math.min(lowest, good);
  }

  /** Notes that what a stripe has shown is still the same at a later stamp. */
  public void extend(int stripe, long through) {
    heardThrough[stripe] = through;
    unchangedThrough[stripe] = Math.max(unchangedThrough[stripe], through);
    lowest = Long.MAX_VALUE;
    for (long left = stripes; left != 0; left &= left - 1) {
      lowest = Math.min(lowest, unchangedThrough[Long.numberOfTrailingZeros(left)]);
    }
  }

  /**
   * Precedes the first read of a moment that must be able to reach a signalled write. Known only by
   * its bits, it could be pinned by a change to an object that it has not shown.
   */
  void listObjects() {
    objects = new LongOpenHashSet();
    recheck = null;
  }

  void addObject(long id) {
    if (objects != null && objects.add(id)) {
      recheck = null;
      objects = objects.size() > MAX_OBJECTS ? null : objects;
    }
  }

  public boolean listsObjects() {
    return objects != null;
  }

  /** Returns the check of the listed objects that is under way, or begins one for a stamp. */
  public Recheck recheck(long stamp) {
    if (recheck == null) {
      recheck = new Recheck(stamp, new LongArrayList(requireNonNull(objects)).iterator());
    }
    return recheck;
  }

  /** Notes that all of them are still the same at its stamp. */
  public void endRecheck(long stamp) {
    recheck = null;
    for (long left = stripes; left != 0; left &= left - 1) {
      extend(Long.numberOfTrailingZeros(left), stamp);
    }
  }

  /** Returns false if the moment is known not to have shown an object. */
  public boolean mayInclude(long id) {
    return objects == null || objects.contains(id);
  }

  void clear() {
    if (objects != null) {
      objects = null;
      recheck = null;
    }
    stripes = 0;
    lowest = Long.MAX_VALUE;
  }
}
