package io.oneheap.bench.workload;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * One node's own record of its changes: for each counter in the heap, how many increments were
 * acknowledged, and how many were begun and never answered. It is a mapped file, so it costs no
 * system call and survives the node's death. Thread-safe.
 */
public final class Ledger {
  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  private static final VarHandle CELL = MethodHandles.byteBufferViewVarHandle(long[].class, ORDER);

  // Both numbers share a cell, so a kill cannot fall between changing one and the other.
  private static final int DOUBT_SHIFT = 40;
  private static final long ONE_IN_DOUBT = 1L << DOUBT_SHIFT;

  private final ByteBuffer cells;

  private Ledger(ByteBuffer cells) {
    this.cells = cells;
  }

  public static Ledger open(Path path, int counters) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      return new Ledger(file.map(FileChannel.MapMode.READ_WRITE, 0, (long) counters * Long.BYTES));
    }
  }

  /** Call before the request. If it throws, the increment stays in doubt. */
  void begin(int counter) {
    add(counter, ONE_IN_DOUBT);
  }

  /** Call once the request has returned, with whether it raised the counter. */
  void end(int counter, boolean raised) {
    add(counter, (raised ? 1 : 0) - ONE_IN_DOUBT);
  }

  Expected expected(int counter) {
    return decode((long) CELL.getVolatile(cells, counter * Long.BYTES));
  }

  /** Also decodes a sum of cells. */
  static Expected decode(long cell) {
    return new Expected(cell & (ONE_IN_DOUBT - 1), cell >>> DOUBT_SHIFT);
  }

  private void add(int counter, long amount) {
    CELL.getAndAdd(cells, counter * Long.BYTES, amount);
  }
}
