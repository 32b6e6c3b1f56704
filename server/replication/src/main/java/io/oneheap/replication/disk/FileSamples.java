package io.oneheap.replication.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A few bytes that one file should have. They show that somebody else has deleted it, replaced it
 * or copied over it, which no write through an open channel would notice. Thread-safe.
 */
final class FileSamples {
  private static final int SAMPLE_BYTES = 64;
  private static final Sample NONE = new Sample(0, ByteBuffer.allocate(0));

  private record Sample(long offset, ByteBuffer bytes) {
    static Sample of(long offset, ByteBuffer content) {
      int length = Math.min(SAMPLE_BYTES, content.remaining());
      return new Sample(
          offset, ByteBuffer.allocate(length).put(0, content, content.position(), length));
    }

    boolean overlaps(long start, int length) {
      return offset < start + length && start < offset + bytes.remaining();
    }

    boolean isIn(FileChannel file) throws IOException {
      ByteBuffer found = ByteBuffer.allocate(bytes.remaining());
      while (found.hasRemaining()) {
        if (file.read(found, offset + found.position()) < 0) {
          return false;
        }
      }
      return found.flip().equals(bytes);
    }
  }

  private Sample latest = NONE;

  /** The latest at the last check. An old copy lacks it, even if it has been written to since. */
  private Sample earlier = NONE;

  /** Makes a write. No check sees half of it. */
  synchronized void write(FileChannel channel, long offset, ByteBuffer source) throws IOException {
    if (earlier.overlaps(offset, source.remaining())) {
      earlier = NONE;
    }
    latest = NONE; // The write may fail halfway.
    Sample written = Sample.of(offset, source);
    long base = offset - source.position();
    while (source.hasRemaining()) {
      channel.write(source, base + source.position());
    }
    latest = written;
  }

  synchronized boolean areIn(Path file) {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      boolean found = earlier.isIn(channel) && latest.isIn(channel);
      earlier = latest;
      return found;
    } catch (IOException e) {
      return !Files.notExists(file); // A lack of descriptors says nothing of the file.
    }
  }
}
