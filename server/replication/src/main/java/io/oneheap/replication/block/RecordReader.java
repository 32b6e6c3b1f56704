package io.oneheap.replication.block;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes consecutive blocks apart into their records. */
public final class RecordReader {
  /** Receives a record, and the position just past it. */
  @FunctionalInterface
  public interface Sink {
    void accept(long position, Input record);
  }

  private static final int FORESEEN_RECORDS = 64;

  private final List<Input> parts = new ArrayList<>();
  private final Consumer<List<Input>> foresee;
  private final Sink sink;

  /** {@code foresee} is shown small groups of whole records, before the sink is given them. */
  public RecordReader(Consumer<List<Input>> foresee, Sink sink) {
    this.foresee = foresee;
    this.sink = sink;
  }

  public void read(Block block) {
    Input payload = block.payload();
    if (block.kind() == Block.PART) {
      parts.add(payload);
      return;
    }
    if (block.kind() == Block.RECORDS && !parts.isEmpty()) {
      parts.add(payload.readSized());
      sink.accept(block.position() + payload.position(), joinParts());
    }
    parts.clear();
    while (block.kind() == Block.RECORDS && payload.hasRemaining()) {
      List<Input> next = new ArrayList<>(FORESEEN_RECORDS);
      while (payload.hasRemaining() && next.size() < FORESEEN_RECORDS) {
        next.add(payload.readSized());
      }
      foresee.accept(next);
      for (Input record : next) {
        sink.accept(block.position() + record.position() + record.remaining(), record);
      }
    }
  }

  /** A buffer that grew by doubling would need three times the record's size at once. */
  private Input joinParts() {
    Output record = new Output(parts.stream().mapToInt(Input::remaining).sum());
    parts.forEach(record::writeBytes);
    parts.clear();
    return record.toInput();
  }
}
