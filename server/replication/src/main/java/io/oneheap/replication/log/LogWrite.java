package io.oneheap.replication.log;

import io.oneheap.replication.block.Block;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks that are forced together. The log's owner may add more until the disk's thread
 * begins on them.
 */
final class LogWrite {
  private final SegmentMap files;
  private final long from;
  private final long limit;

  // Guarded by this until it is closed.
  private final List<Block> blocks = new ArrayList<>();
  private boolean isClosed;

  /** Only the disk's thread uses this. */
  private @Nullable LogWrite previous;

  private volatile boolean isForced;

  /** How far the log is forced once this is. Only the log's owner uses it. */
  private long end;

  /** {@code previous} is the write that leads up to {@code from}, unless that is known forced. */
  LogWrite(SegmentMap files, long from, long limit, @Nullable LogWrite previous) {
    this.files = files;
    this.from = from;
    this.limit = limit;
    this.previous = previous;
    this.end = from;
  }

  long end() {
    return end;
  }

  boolean isForced() {
    return isForced;
  }

  /** Takes the block that starts at {@link #end}, unless it comes too late or does not fit. */
  synchronized boolean add(Block block) {
    if (isClosed || block.end() > limit) {
      return false;
    }
    blocks.add(block);
    end = block.end();
    return true;
  }

  /** The log has dropped blocks, so this now stands for another position, and takes no more. */
  void endAt(long position) {
    close();
    end = position;
  }

  private synchronized void close() {
    isClosed = true;
  }

  /** Writes nothing if the write before it has failed, since that would leave a gap. */
  void run(Directory directory) throws IOException {
    close();
    boolean follows = previous == null || previous.isForced;
    previous = null;
    if (follows) {
      files.writeAndForce(directory, from, Block.join(blocks));
      isForced = true;
    }
  }
}
