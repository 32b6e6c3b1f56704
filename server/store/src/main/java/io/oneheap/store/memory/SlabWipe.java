package io.oneheap.store.memory;

/**
 * Overwrites every byte of a store's slabs that is not in use, a little at a time, while batches go
 * on. Such bytes are never copied, but their place can pass from a cell to the end of its region,
 * and from there to the spare slabs. So it visits them in that order, and meanwhile whatever passes
 * the other way is overwritten as it does.
 */
public final class SlabWipe implements AutoCloseable {
  /** Takes under a millisecond. */
  public static final int STEP_BYTES = 1 << 20;

  /** What reading a cell's header costs. */
  private static final int VISIT_BYTES = 256;

  private final Cells cells;
  private final Slabs slabs;
  private int sizeClass;
  private long cell;
  private int region;
  private int sparesLeft = Integer.MAX_VALUE;

  public SlabWipe(Cells cells, Slabs slabs) {
    this.cells = cells;
    this.slabs = slabs;
    slabs.wipes++;
  }

  /** Returns whether it has ended. */
  public boolean advance() {
    for (long left = STEP_BYTES; left > 0 && sparesLeft > 0; left -= VISIT_BYTES) {
      if (sizeClass < Cells.SIZE_CLASSES && cell < cells.countIn(sizeClass)) {
        left -= cells.zeroSlack(sizeClass, cell++);
      } else if (sizeClass < Cells.SIZE_CLASSES) {
        sizeClass++;
        cell = 0;
      } else if (region < slabs.regions.size()) {
        Region next = slabs.regions.get(region++);
        left -= next.zero(next.size(), Long.MAX_VALUE);
      } else {
        sparesLeft = slabs.zeroSpareBelow(sparesLeft);
        left -= Slabs.BYTES;
      }
    }
    return sparesLeft == 0;
  }

  @Override
  public void close() {
    slabs.wipes--;
  }
}
