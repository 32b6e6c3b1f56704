package io.oneheap.replication.backup;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.backup.Backup.Part;
import io.oneheap.replication.backup.Backup.UnfitException;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.DiskTrust;
import io.oneheap.replication.storage.Identity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Verifies and restores a {@link Backup}. The exceptions' messages are fit to show. */
public final class BackupFile {
  /** Hears how far a long job has got. */
  @FunctionalInterface
  public interface Gauge {
    void show(long doneBytes, long totalBytes);
  }

  @FunctionalInterface
  private interface Sink {
    void accept(Block block) throws IOException;
  }

  private BackupFile() {}

  /** Checks every byte of a file, and returns its head. */
  public static Backup verify(Path file, Gauge gauge) throws IOException {
    return read(file, gauge, block -> {});
  }

  /**
   * Makes an empty directory the only source of a heap with a new id. A backup that is not sound
   * leaves it empty.
   */
  public static Backup restore(Path file, Directory directory, long newHeap, Gauge gauge)
      throws IOException {
    if (!DataDirectory.isEmpty(directory)) {
      throw new IOException(
          directory + " already holds a server's files. Restore into an empty directory.");
    }
    String draft = FileNames.snapshot(0, 0) + FileNames.DRAFT_SUFFIX;
    try {
      directory.create(draft);
      directory.write(draft, 0, ByteBuffer.wrap(Preamble.bytes()));
      Sink copy =
          block ->
              directory.write(
                  draft, Preamble.BYTES + block.position(), ByteBuffer.wrap(block.bytes()));
      Backup backup = read(file, gauge, copy);
      if (backup.stripes().size() != 1) {
        throw new IOException(
            "%s holds %d stripes, and this release runs one. Use a newer release."
                .formatted(file, backup.stripes().size()));
      }
      Part part = backup.stripes().get(0);
      directory.force(draft);
      // The identity comes last: without it, no server takes the directory for a heap.
      directory.rename(draft, FileNames.snapshot(part.position(), 1));
      directory.forceNames();
      new Identity(1, newHeap, part.view(), DiskTrust.SOLE, 0).create(directory);
      return backup;
    } finally {
      directory.delete(draft);
    }
  }

  private static Backup read(Path file, Gauge gauge, Sink sink) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + (Files.exists(file) ? " is not a file." : " does not exist."));
    }
    try (InputStream in = Files.newInputStream(file)) {
      Backup backup = Backup.read(in);
      long totalBytes = backup.bytes();
      long size = Files.size(file);
      if (size != totalBytes) {
        throw new UnfitException(
            "is %s: it has %d bytes, and should have %d"
                .formatted(size < totalBytes ? "cut off" : "too long", size, totalBytes));
      }
      long start = backup.headBytes();
      for (Part part : backup.stripes()) {
        for (long position = 0; position < part.bytes(); ) {
          Block block = next(in, part, position, start + position);
          sink.accept(block);
          position = block.end();
          gauge.show(start + position, totalBytes);
        }
        start += part.bytes();
      }
      return backup;
    } catch (UnfitException e) {
      throw new IOException(file + " " + e.getMessage() + ".", e);
    }
  }

  private static Block next(InputStream in, Part part, long position, long offset)
      throws IOException {
    byte[] head = in.readNBytes(Block.MIN_BYTES);
    byte[] bytes = Arrays.copyOf(head, Block.claimedLength(head, 0, position));
    if (bytes.length > head.length) {
      in.readNBytes(bytes, head.length, bytes.length - head.length);
    }
    try {
      Block block = Block.decode(bytes, position);
      if (block.view() != part.view()
          || block.saved() != part.position()
          || block.end() > part.bytes()
          || (block.kind() == Block.MARKER) != (block.end() == part.bytes())) {
        throw new MalformedException("a block is not part of the snapshot");
      }
      return block;
    } catch (MalformedException e) {
      throw new UnfitException("is damaged in the block at byte " + offset);
    }
  }
}
