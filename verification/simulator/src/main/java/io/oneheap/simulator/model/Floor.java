package io.oneheap.simulator.model;

import java.util.Arrays;

/** For each cell, the count of the oldest version that somebody may still be shown. */
public final class Floor {
  private int[] counts = {};

  public int of(LockedCell cell) {
    return cell.index < counts.length ? counts[cell.index] : 0;
  }

  void raise(LockedCell.Version version) {
    int index = version.cell.index;
    extend(index + 1);
    counts[index] = Math.max(counts[index], version.count);
  }

  void raise(Floor other) {
    extend(other.counts.length);
    for (int i = 0; i < other.counts.length; i++) {
      counts[i] = Math.max(counts[i], other.counts[i]);
    }
  }

  Floor copy() {
    Floor copy = new Floor();
    copy.counts = counts.clone();
    return copy;
  }

  private void extend(int length) {
    if (counts.length < length) {
      counts = Arrays.copyOf(counts, length);
    }
  }
}
