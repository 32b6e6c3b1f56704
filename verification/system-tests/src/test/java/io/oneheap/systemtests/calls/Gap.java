package io.oneheap.systemtests.calls;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;

/**
 * Holds a reader up between two reads, as the scheduler could, while the test changes the heap. It
 * uses pipes, since a latch or a sleep would start a new moment.
 */
@SuppressWarnings("serial")
final class Gap implements Serializable {
  private static final Pipe REACHED = pipe();
  private static final Pipe OPENED = pipe();

  /** Returns no text, once the test has called {@link #open}. */
  static String cross() {
    try {
      REACHED.sink().write(ByteBuffer.allocate(1));
      OPENED.source().read(ByteBuffer.allocate(1));
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void awaitReader() throws IOException {
    REACHED.source().read(ByteBuffer.allocate(1));
  }

  static void open() throws IOException {
    OPENED.sink().write(ByteBuffer.allocate(1));
  }

  @JsonValue
  @Override
  public String toString() {
    return cross();
  }

  private void writeObject(ObjectOutputStream out) throws IOException {
    cross();
    out.defaultWriteObject();
  }

  private static Pipe pipe() {
    try {
      return Pipe.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
