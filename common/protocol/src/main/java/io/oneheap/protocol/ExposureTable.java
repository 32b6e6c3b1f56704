package io.oneheap.protocol;

import java.util.Arrays;

/**
 * Sets of {@link Exposures} that change in place. Each is a row in one of a few arrays, so the
 * JVM's collector has nothing to move.
 */
public final class ExposureTable {
  /** A row has how many numbers are in use, and then those. */
  private static final int ROW = 1 + Exposures.ROOM;

  private static final int PAGE_ROWS = 1024;

  private long[][] pages = {};
  private int lastRow;

  /** Returns the number of a new, empty row, which is never 0. */
  public int newRow() {
    if (++lastRow / PAGE_ROWS == pages.length) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new long[PAGE_ROWS * ROW];
    }
    return lastRow;
  }

  /** Loads a row into the processor's cache. The result means nothing. */
  public long warm(int row) {
    long[] page = pages[row / PAGE_ROWS];
    int at = row % PAGE_ROWS * ROW;
    return page[at] + page[at + ROW / 3] + page[at + 2 * ROW / 3] + page[at + ROW - 1];
  }

  public Exposures get(int row) {
    long[] page = pages[row / PAGE_ROWS];
    int start = row % PAGE_ROWS * ROW + 1;
    return new Exposures(Arrays.copyOfRange(page, start, start + (int) page[start - 1]));
  }

  /** Returns the stamp of a row's last block, or 0. */
  public long highestStamp(int row) {
    long[] page = pages[row / PAGE_ROWS];
    int at = row % PAGE_ROWS * ROW;
    return page[at] == 0 ? 0 : page[at + (int) page[at]];
  }

  /** Does {@link Exposures#plus(Exposures, long)} in place. */
  public void add(int row, Exposures more, long highest) {
    long[] page = pages[row / PAGE_ROWS];
    int start = row % PAGE_ROWS * ROW + 1;
    int end = start + (int) page[start - 1];
    for (int i = 0; i < more.blocks.length; i += 2) {
      end = Exposures.add(page, start, end, more.blocks[i], Math.min(more.blocks[i + 1], highest));
    }
    page[start - 1] = (long) end - start;
  }
}
