package io.oneheap.cluster;

import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.Survivor;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** The ways in which a heap begins. All work on the directories of stopped servers. */
public final class ServerDisks {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ServerDisks() {}

  static void createHeap(List<Path> directories) throws IOException {
    long heap = newHeapId();
    for (Path path : directories) {
      try (FileDirectory directory = FileDirectory.open(path)) {
        DataDirectory.createHeap(directory, heap);
      }
    }
  }

  /**
   * Creates an empty heap on one server, which the other two will copy, and returns its id. The id
   * is always new, so no later call can pass an empty disk off as a copy of this heap.
   */
  public static long init(Path directory) {
    try {
      createHeap(List.of(directory));
    } catch (IOException e) {
      throw new ClusterException("Could not create a heap in " + directory, e);
    }
    return restartFrom(directory).newHeap();
  }

  /** Makes one server's directory the only source of a new heap. What it lacks is lost. */
  public static Survivor restartFrom(Path survivor) {
    if (!Files.isDirectory(survivor)) {
      throw new ClusterException(survivor + " is not a server's directory.");
    }
    try (FileDirectory directory = FileDirectory.open(survivor)) {
      return DataDirectory.restartFromSurvivor(directory, newHeapId());
    } catch (IOException e) {
      throw new ClusterException("Could not restart from " + survivor, e);
    }
  }

  /** Creates a heap with a new id from a backup, on one server, which the other two will copy. */
  public static void restore(Path path, Path backup, BackupFile.Gauge gauge) {
    if (LocalCluster.existsIn(path)) {
      throw new ClusterException(path + " already holds a cluster. Restore into a new directory.");
    }
    try (FileDirectory directory = FileDirectory.open(path)) {
      BackupFile.restore(backup, directory, newHeapId(), gauge);
    } catch (FileSystemException e) {
      throw new ClusterException("Could not restore " + backup + " into " + path, e);
    } catch (IOException e) {
      throw new ClusterException("Nothing was restored: " + e.getMessage());
    }
  }

  /** Never 0, which stands for no heap. */
  private static long newHeapId() {
    return RANDOM.nextLong(1, Long.MAX_VALUE);
  }
}
