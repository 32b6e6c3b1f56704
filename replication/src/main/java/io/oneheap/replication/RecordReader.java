package io.oneheap.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/** Takes consecutive blocks apart into their records. */
final class RecordReader {
  /** Receives a record, and the position just past it. */
  @FunctionalInterface
  interface Sink {
    void accept(long position, Input record);
  }

  private final Output parts = new Output();
  private final Sink sink;

  RecordReader(Sink sink) {
    this.sink = sink;
  }

  void read(Block block) {
    Input payload = block.payload();
    if (block.kind() == Block.PART) {
      parts.writeBytes(payload);
      return;
    }
    while (block.kind() == Block.RECORDS && payload.hasRemaining()) {
      Input record = payload.readSized();
      if (parts.size() > 0) {
        record = parts.writeBytes(record).toInput();
      }
      sink.accept(block.position() + payload.position(), record);
      parts.clear();
    }
    parts.clear();
  }
}
