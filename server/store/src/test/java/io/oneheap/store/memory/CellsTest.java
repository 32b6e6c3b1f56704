package io.oneheap.store.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Costs decide which logged batches a full store refuses, so they may never change. */
class CellsTest {
  @Test
  void everySizeCostsTheSmallestCellThatHoldsIt() {
    assertThat(firstWrongSize(56, Cells::costBytes)).isEqualTo(-1);
    assertThat(firstWrongSize(32, Cells::costBytesBeforeFormat5)).isEqualTo(-1);
  }

  /** Neither size of cell divides a slab, so cells meet the ends of slabs in every way. */
  @Test
  void cellsKeepTheirContentsInSlabsThatShareBuffersAndAreReused() {
    Cells cells =
        new Cells(
            new Slabs(bytes -> ByteBuffer.allocate(bytes == Slabs.BYTES ? 3 * bytes : bytes)));
    int count = 20_000;
    for (int id = 1; id <= 2 * count; id++) {
      Cell cell = cells.add(id, body(id).length);
      cell.setHash(id);
      cell.write(0, new Input(body(id)));
      for (int gone = 1; id == count && gone <= count / 2; gone++) {
        cells.remove(requireNonNull(cells.find(gone)));
        assertThat(cells.find(gone)).isNull();
      }
    }

    for (int id = count / 2 + 1; id <= 2 * count; id++) {
      Cell cell = requireNonNull(cells.find(id));
      Output read = new Output();
      cell.copy(0, cell.size(), read);
      assertThat(read.toArray()).isEqualTo(body(id));
      assertThat(cell.hash()).isEqualTo(id);
    }
  }

  private static byte[] body(int id) {
    byte[] body = new byte[id % 2 == 0 ? 20 : 770];
    new Random(id).nextBytes(body);
    return body;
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
