package io.oneheap.replication.backup;

import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DirectoryContents;
import io.oneheap.replication.storage.Identity;
import io.oneheap.replication.storage.StripeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Clears what a killed restore has left in a data directory, so that it can be repeated. */
public final class RestoreRemains {
  private static final List<String> FILES =
      List.of(Identity.FILE, RestoredDirectory.NAME, RestoredDirectory.DRAFT);

  private RestoreRemains() {}

  /**
   * Changes nothing if any stripe there has other data, or a server.
   *
   * @param isUnfinished whether the caller knows that. If not, a stripe must lack its identity.
   */
  public static void clear(Path data, boolean isUnfinished) throws IOException {
    // The unfinished go last, so that this too may be killed.
    Deque<Path> stripes = new ArrayDeque<>();
    for (Path path : StripeDirectories.places(data).filter(Files::isDirectory).toList()) {
      List<String> names = namesIn(path);
      if (FileDirectory.isInUse(path) || hasOtherData(names)) {
        return;
      } else if (names.contains(Identity.FILE)) {
        stripes.addFirst(path);
      } else if (names.stream().anyMatch(FILES::contains)) {
        stripes.addLast(path);
        isUnfinished = true;
      }
    }
    while (isUnfinished && !stripes.isEmpty()) {
      try (FileDirectory directory = FileDirectory.open(stripes.removeFirst())) {
        for (String file : FILES) {
          directory.delete(file);
          directory.forceNames();
        }
      }
    }
  }

  private static boolean hasOtherData(List<String> names) {
    return (names.contains(Identity.FILE) && !names.contains(RestoredDirectory.NAME))
        || !names.stream().filter(DirectoryContents::isData).allMatch(FILES::contains);
  }

  private static List<String> namesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }
}
