package io.oneheap.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Limits;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Costs decide which logged batches a full store refuses, so they may never change. */
class CellsTest {
  @Test
  void everySizeCostsTheSmallestCellThatHoldsIt() {
    assertThat(firstWrongSize(56, Cells::costBytes)).isEqualTo(-1);
    assertThat(firstWrongSize(32, Cells::costBytesBeforeFormat5)).isEqualTo(-1);
  }

  private static int firstWrongSize(int headerBytes, IntUnaryOperator cost) {
    for (int body = 0, cell = 32; body <= Limits.OBJECT_BYTES; body++) {
      while (cell < headerBytes + body) {
        cell += Math.max(16, Integer.highestOneBit(cell) / 8);
      }
      if (cost.applyAsInt(body) != cell + 32) {
        return body;
      }
    }
    return -1;
  }
}
