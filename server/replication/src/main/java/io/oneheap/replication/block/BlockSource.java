package io.oneheap.replication.block;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.disk.Directory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Files that hold blocks end to end. It never changes, so a disk task may use it. */
public interface BlockSource {
  /** Small blocks are read this much at a time. A larger one goes straight to its own array. */
  int BUFFER_BYTES = 32 << 10;

  /** Fills what remains of {@code target}. */
  void read(Directory directory, long position, ByteBuffer target) throws IOException;

  default byte[] read(Directory directory, long position, int length) throws IOException {
    ByteBuffer target = ByteBuffer.allocate(length);
    read(directory, position, target);
    return target.array();
  }

  /**
   * Reads about {@code wantedBytes} of blocks that lie between two positions. It stops before any
   * that is not intact, so the result is empty if the first is not.
   */
  default List<Block> readBlocks(Directory directory, long from, long limit, int wantedBytes)
      throws IOException {
    int bufferBytes = Math.max(Block.MIN_BYTES, Math.min(wantedBytes, BUFFER_BYTES));
    InputStream in =
        new BufferedInputStream(new RangeStream(this, directory, from, limit), bufferBytes);
    List<Block> blocks = new ArrayList<>();
    try {
      long at = from;
      do {
        Block block = Block.read(in, at);
        blocks.add(block);
        at = block.end();
      } while (at - from < wantedBytes && at < limit);
      return blocks;
    } catch (MalformedException notIntact) {
      return blocks;
    }
  }
}
