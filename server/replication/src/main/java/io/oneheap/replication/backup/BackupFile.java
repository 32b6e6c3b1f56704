package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.backup.Backup.Part;
import io.oneheap.replication.backup.Backup.UnfitException;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.RecordReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Verifies and reads a {@link Backup}. The exceptions' messages are fit to show. */
public final class BackupFile {
  /** Hears how far a long job has got. */
  @FunctionalInterface
  public interface Gauge {
    void show(long doneBytes, long totalBytes);
  }

  /** Takes the chunks of each stripe's snapshot in turn. */
  @FunctionalInterface
  public interface Chunks {
    /** Returns whether it wants more of this stripe's. A chunk is good until this returns. */
    boolean accept(int stripe, Input chunk);
  }

  private BackupFile() {}

  /** Checks and passes on as much of a file as is wanted, and returns its head. */
  public static Backup read(Path file, Gauge gauge, Chunks chunks) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + (Files.exists(file) ? " is not a file." : " does not exist."));
    }
    try (FileChannel open = FileChannel.open(file)) {
      return read(file, open, gauge, chunks);
    }
  }

  /** The same for a file that is open, and may have been deleted since. */
  public static Backup read(Path file, FileChannel open, Gauge gauge, Chunks chunks)
      throws IOException {
    InputStream in = Channels.newInputStream(open.position(0));
    try {
      Backup backup = Backup.read(in);
      long totalBytes = backup.bytes();
      long size = open.size();
      if (size != totalBytes) {
        throw new UnfitException(
            "is %s: it has %d bytes, and should have %d"
                .formatted(size < totalBytes ? "cut off" : "too long", size, totalBytes));
      }
      long start = backup.headBytes();
      for (int stripe = 0; stripe < backup.stripes().size(); stripe++) {
        Part part = backup.stripes().get(stripe);
        Feed feed = new Feed(stripe, chunks);
        RecordReader records = new RecordReader(coming -> {}, feed);
        long position = 0;
        while (feed.wanted && position < part.bytes()) {
          Block block = next(in, part, position, start + position);
          records.read(block);
          position = block.end();
          gauge.show(start + position, totalBytes);
        }
        in.skipNBytes(part.bytes() - position);
        start += part.bytes();
      }
      return backup;
    } catch (UnfitException e) {
      throw new IOException(file + " " + e.getMessage() + ".", e);
    }
  }

  private static Block next(InputStream in, Part part, long position, long offset)
      throws IOException {
    try {
      Block block = Block.read(in, position);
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

  /** Passes on one stripe's chunks for as long as they are wanted. */
  private static final class Feed implements RecordReader.Sink {
    private final int stripe;
    private final Chunks chunks;
    boolean wanted = true;

    Feed(int stripe, Chunks chunks) {
      this.stripe = stripe;
      this.chunks = chunks;
    }

    @Override
    public void accept(long position, Input chunk) {
      wanted = wanted && chunks.accept(stripe, chunk);
    }
  }
}
