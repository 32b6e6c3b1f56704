package io.oneheap.replication.snapshot;

import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockSource;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A complete snapshot: a preamble, then blocks whose records are the state machine's chunks, then a
 * marker. A block's position is its offset after the preamble; its {@code view} and {@code saved}
 * give the snapshot's point in the log.
 *
 * @param bytes the length of the blocks
 */
public record SnapshotFile(String name, Point point, long bytes) implements BlockSource {
  /** Stands for the empty state before any record. */
  public static final SnapshotFile NONE = new SnapshotFile("", Point.ORIGIN, 0);

  /** Checks a file's two ends. Its middle is checked as it is read. */
  public static Optional<SnapshotFile> open(Directory directory, String name, long fileBytes)
      throws IOException {
    if (fileBytes < Preamble.BYTES
        || !Preamble.check(Bytes.read(directory, name, 0, Preamble.BYTES), name)
        || fileBytes < Preamble.BYTES + Block.MIN_BYTES) {
      return Optional.empty();
    }
    long bytes = fileBytes - Preamble.BYTES;
    return new SnapshotFile(name, Point.ORIGIN, bytes)
        .readBlocks(directory, bytes - Block.MIN_BYTES, bytes, Block.MIN_BYTES).stream()
            .filter(last -> last.kind() == Block.MARKER)
            .map(last -> new SnapshotFile(name, new Point(last.view(), last.saved()), bytes))
            .findAny();
  }

  @Override
  public void read(Directory directory, long position, ByteBuffer target) throws IOException {
    directory.read(name, Preamble.BYTES + position, target);
  }
}
