package io.oneheap.replication.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Deletes a file without stalling the disk. Freeing a gigabyte at once holds up the log's forces
 * for tens of milliseconds. So a large file loses its name at once, and its blocks a few at a time,
 * on another thread. If the process ends first, the system frees the rest.
 */
final class GradualDeletion {
  static final long STEP_BYTES = 4 << 20;

  private GradualDeletion() {}

  static void delete(Path file) throws IOException {
    if (!isLargeWithOneName(file)) {
      Files.deleteIfExists(file);
      return;
    }
    FileChannel channel;
    try {
      channel = FileChannel.open(file, StandardOpenOption.WRITE);
    } catch (IOException e) {
      Files.deleteIfExists(file); // That needs no descriptor, and no right to write the file.
      return;
    }
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    Thread thread = new Thread(() -> shrink(channel), "oneheap-disk-delete");
    thread.setDaemon(true);
    thread.start();
  }

  /** Shrinking a file that has a second name, as in a copy made of hard links, would ruin that. */
  private static boolean isLargeWithOneName(Path file) {
    try {
      return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
          && Files.size(file) > STEP_BYTES
          && Files.getAttribute(file, "unix:nlink").equals(1);
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  private static void shrink(FileChannel channel) {
    try (channel) {
      for (long size = channel.size() - STEP_BYTES; size > 0; size -= STEP_BYTES) {
        channel.truncate(size).force(false);
      }
    } catch (IOException ignored) {
      // Closing has freed the rest.
    }
  }
}
