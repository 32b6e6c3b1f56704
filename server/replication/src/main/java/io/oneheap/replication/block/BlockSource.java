package io.oneheap.replication.block;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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
    List<Block> blocks = new ArrayList<>();
    int offset = 0;
    try {
      while (true) {
        int end = offset + Block.claimedLength(bytes, offset, from + offset);
        if (end == offset || end > bytes.length) {
          return blocks;
        }
        blocks.add(Block.decode(Arrays.copyOfRange(bytes, offset, end), from + offset));
        offset = end;
      }
    } catch (MalformedException e) {
      return blocks;
    }
  }
}
