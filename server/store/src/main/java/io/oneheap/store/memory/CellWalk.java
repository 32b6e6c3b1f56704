package io.oneheap.store.memory;

import java.util.function.Predicate;

/**
 * Visits the objects a few at a time, while batches go on. It meets every object that no batch
 * changes meanwhile, some of them twice, because it moves in the only direction that cells do.
 */
public final class CellWalk {
  /** Passing over a cell is a sequential read, so a step pays for several. */
  private static final int PASSES_PER_STEP = 4;

  /** Choosing one leads to several lookups, and perhaps to copying its body. */
  private static final int PASSES_PER_CHOICE = 12;

  private static final int COPIED_BYTES_PER_PASS = 128;

  private final Cells cells;
  private final Predicate<Cell> chooses;
  private int sizeClass;
  private long cellsAhead = Long.MAX_VALUE;

  /** {@code chooses} hears each cell, and returns whether it causes any work. */
  public CellWalk(Cells cells, Predicate<Cell> chooses) {
    this.cells = cells;
    this.chooses = chooses;
  }

  /** Chooses at most {@code steps} objects. Returns whether the walk has ended. */
  public boolean advance(int steps) {
    for (long left = (long) steps * PASSES_PER_STEP; left > 0 && sizeClass < Cells.SIZE_CLASSES; ) {
      cellsAhead = Math.min(cellsAhead, cells.countIn(sizeClass));
      if (cellsAhead == 0) {
        sizeClass++;
        cellsAhead = Long.MAX_VALUE;
      } else {
        Cell cell = cells.at(sizeClass, --cellsAhead);
        left -= chooses.test(cell) ? PASSES_PER_CHOICE + cell.size() / COPIED_BYTES_PER_PASS : 1;
      }
    }
    return sizeClass == Cells.SIZE_CLASSES;
  }
}
