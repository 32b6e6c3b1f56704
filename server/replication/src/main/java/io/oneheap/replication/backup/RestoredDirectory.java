package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockBuilder;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.DiskTrust;
import io.oneheap.replication.storage.Identity;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Makes an empty directory the only source of a new stripe, from a snapshot's chunks. Closing it
 * before it is finished leaves the directory empty.
 */
public final class RestoredDirectory implements Closeable {
  /** The new log starts here. Any point past the origin would do. */
  private static final Point POINT = new Point(1, Block.MIN_BYTES);

  static final String NAME = FileNames.snapshot(POINT.position(), 1);
  static final String DRAFT = NAME + FileNames.DRAFT_SUFFIX;

  private final Directory directory;
  private final BlockBuilder blocks =
      new BlockBuilder(
          new Point(POINT.view(), 0),
          POINT.view(),
          ReplicaSettings.DEFAULTS.blockBytes(),
          POINT::position,
          this::write);

  public RestoredDirectory(Directory directory) throws IOException {
    if (!DataDirectory.isEmpty(directory)) {
      throw new IOException(
          directory + " already holds a server's files. Restore into an empty directory.");
    }
    this.directory = directory;
    directory.create(DRAFT);
    directory.write(DRAFT, 0, ByteBuffer.wrap(Preamble.bytes()));
  }

  /** Throws {@link UncheckedIOException} if the disk fails. */
  public void add(Input chunk) {
    blocks.add(chunk);
  }

  /** Ends the snapshot, and forces it to disk. */
  public void complete() throws IOException {
    blocks.addMarker();
    directory.force(DRAFT);
  }

  /** Makes the complete snapshot that of a stripe with this id. */
  public void finish(long stripeId) throws IOException {
    // The identity comes last: without it, no server takes the directory for a heap.
    directory.rename(DRAFT, NAME);
    directory.forceNames();
    Identity.first(stripeId, POINT.view(), DiskTrust.SOLE, POINT.position()).create(directory);
  }

  private void write(Block block) {
    try {
      directory.write(DRAFT, Preamble.BYTES + block.position(), ByteBuffer.wrap(block.bytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    directory.delete(DRAFT);
  }
}
