package io.oneheap.cluster;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.StripeDirectories;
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

  /** Creates an empty heap on every server of a local cluster. */
  static void createHeap(List<LocalServer> servers, int stripes) throws IOException {
    long random = newHeapId();
    for (LocalServer server : servers) {
      try (FileDirectory directory = FileDirectory.open(server.directory())) {
        DataDirectory.createHeap(directory, StripeId.of(random, server.stripe(), stripes));
      }
    }
  }

  /**
   * Creates an empty heap for one server of each stripe, which the other two will copy, and returns
   * its id. The id is always new, so no later call can pass an empty disk off as part of this heap.
   */
  public static long init(Path data, int stripes) {
    long random = newHeapId();
    requireNoHeap(data);
    for (int stripe = 0; stripe < stripes; stripe++) {
      try (FileDirectory directory =
          FileDirectory.open(StripeDirectories.of(data, stripe, stripes))) {
        DataDirectory.createHeap(directory, newHeapId());
        DataDirectory.restartFromSurvivor(directory, StripeId.of(random, stripe, stripes));
      } catch (IOException e) {
        throw new ClusterException("Could not create a heap in " + data, e);
      }
    }
    return StripeId.of(random, 0, stripes);
  }

  private static void requireNoHeap(Path data) {
    if (StripeDirectories.holdAnyHeap(data)) {
      throw new ClusterException(
          data + " already holds a server's files. Create a heap in an empty directory.");
    }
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
