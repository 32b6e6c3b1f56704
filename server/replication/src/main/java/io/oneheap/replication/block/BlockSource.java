package io.oneheap.replication.block;

import io.oneheap.protocol.Input;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.util.List;

/** Files that hold blocks end to end. It never changes, so a disk task may use it. */
public interface BlockSource {
  byte[] read(Directory directory, long position, int length) throws IOException;

  /**
   * Reads about {@code wantedBytes} of blocks that lie between two positions. It stops before any
   * that is not intact, so the result is empty if the first is not.
   */
  default List<Block> readBlocks(Directory directory, long from, long limit, int wantedBytes)
      throws IOException {
    byte[] bytes =
        read(directory, from, (int) Math.min(limit - from, Math.max(wantedBytes, Block.MIN_BYTES)));
    int firstLength = Block.claimedLength(bytes, 0, from);
    if (firstLength > bytes.length && firstLength <= limit - from) {
      bytes = read(directory, from, firstLength);
    }
    return Block.split(new Input(bytes), from);
  }
}
