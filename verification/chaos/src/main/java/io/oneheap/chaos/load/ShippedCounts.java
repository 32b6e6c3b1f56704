package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * How many sections each node has shipped. It is kept in a file, since nodes end by being killed.
 */
public final class ShippedCounts {
  private static final String SUFFIX = ".shipped";
  private static final Duration PAUSE = Duration.ofMillis(250);

  private ShippedCounts() {}

  /** Never returns. */
  static void keep(Path directory, int node, Heap heap) {
    Path draft = directory.resolve("node-" + node + ".count");
    try {
      while (true) {
        Files.writeString(draft, Long.toString(heap.statistics().sectionsShipped()));
        Files.move(
            draft, directory.resolve("node-" + node + SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        Await.sleep(PAUSE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long total(Path directory) throws IOException {
    long total = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        total += Long.parseLong(Files.readString(file));
      }
    }
    return total;
  }
}
