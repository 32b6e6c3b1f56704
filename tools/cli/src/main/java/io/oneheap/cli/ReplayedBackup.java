package io.oneheap.cli;

import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.disk.PrivateFiles;
import io.oneheap.server.DirectMemory;
import io.oneheap.stripe.backup.Replay;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * One moment of an archive as a backup file, for as long as it takes to restore that. The file has
 * a fixed name, so a restore that is repeated reuses the room of one that was killed.
 */
final class ReplayedBackup implements Closeable {
  private final Path target;
  private final Path file;
  private final FileChannel out;
  private final boolean isTargetNew;

  /** Makes the empty file, in the directory that is being restored into. */
  ReplayedBackup(Path target) throws IOException {
    ServerDisks.requireUnused(target);
    this.target = target;
    this.isTargetNew = !Files.exists(target);
    this.file = PrivateFiles.create(Files.createDirectories(target).resolve("replayed.draft"));
    this.out = FileChannel.open(file, StandardOpenOption.WRITE);
    if (out.tryLock() == null) {
      out.close();
      throw new ClusterException("Another restore is writing to " + target + ".");
    }
  }

  /** Fills the file, and returns it. */
  Path write(Archive archive, Moment moment, BackupFile.Gauge gauge) throws IOException {
    // A JVM allows as much direct memory as heap. The rest is mapped from the target's disk.
    try (var memory = new DirectMemory(Runtime.getRuntime().maxMemory() / 4 * 3, target)) {
      Replay.write(archive, moment, memory, out.truncate(0), gauge);
      return file;
    } catch (UncheckedIOException e) {
      throw new ClusterException("Could not write to " + target, e);
    }
  }

  @Override
  public void close() throws IOException {
    try (out) {
      Files.deleteIfExists(file);
    }
    try (Stream<Path> files = Files.list(target)) {
      if (isTargetNew && files.findAny().isEmpty()) {
        Files.delete(target);
      }
    }
  }
}
