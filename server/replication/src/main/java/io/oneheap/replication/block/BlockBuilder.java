package io.oneheap.replication.block;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Gathers records into consecutive blocks of one view. */
public final class BlockBuilder {
  private final Output open = new Output(4096);
  private final long view;
  private final int blockBytes;
  private final LongSupplier saved;
  private final Consumer<Block> sink;
  private Point start;

  public BlockBuilder(
      Point start, long view, int blockBytes, LongSupplier saved, Consumer<Block> sink) {
    this.start = start;
    this.view = view;
    this.blockBytes = blockBytes;
    this.saved = saved;
    this.sink = sink;
  }

  /** Returns the position just past the last record. */
  public long end() {
    return start.position() + open.size();
  }

  /** Copies a record, without consuming it. */
  public void add(Input record) {
    if (open.size() + record.remaining() > blockBytes) {
      flush();
    }
    int offset = record.position();
    int left = record.remaining();
    for (; left > blockBytes; left -= blockBytes, offset += blockBytes) {
      payload().writeBytes(record.array(), offset, blockBytes);
      seal(Block.PART);
    }
    payload().writeVar(left).writeBytes(record.array(), offset, left);
  }

  public void addMarker() {
    flush();
    seal(Block.MARKER);
  }

  public void flush() {
    if (open.size() > 0) {
      seal(Block.RECORDS);
    }
  }

  private Output payload() {
    if (open.size() == 0) {
      open.reserve(Block.HEADER_BYTES);
    }
    return open;
  }

  private void seal(int kind) {
    payload().reserve(Integer.BYTES);
    Block block = Block.seal(open.toArray(), kind, start, view, saved.getAsLong());
    open.clear();
    start = new Point(view, block.end());
    sink.accept(block);
  }
}
