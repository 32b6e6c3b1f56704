package io.oneheap.bench.workload;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The sum of some nodes' ledgers, those of dead nodes included. It travels as one line of text. */
public final class Ledgers {
  private long[] cells = new long[0];

  /** Reads the file of one {@link Ledger}. */
  public static Ledgers read(Path file) {
    try {
      return of(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Ledgers fromText(String text) {
    byte[] packed = Base64.getDecoder().decode(text);
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Ledgers of(byte[] bytes) {
    LongBuffer stored = ByteBuffer.wrap(bytes).order(Ledger.ORDER).asLongBuffer();
    Ledgers ledgers = new Ledgers();
    ledgers.cells = new long[stored.remaining()];
    stored.get(ledgers.cells);
    return ledgers;
  }

  public void add(Ledgers other) {
    if (cells.length < other.cells.length) {
      cells = Arrays.copyOf(cells, other.cells.length);
    }
    for (int counter = 0; counter < other.cells.length; counter++) {
      cells[counter] += other.cells[counter];
    }
  }

  public String toText() {
    ByteBuffer bytes = ByteBuffer.allocate(cells.length * Long.BYTES).order(Ledger.ORDER);
    bytes.asLongBuffer().put(cells);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      out.write(bytes.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getEncoder().encodeToString(packed.toByteArray());
  }

  Expected expected(int counter) {
    return Ledger.decode(cells[counter]);
  }
}
