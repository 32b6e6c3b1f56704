package io.oneheap.replication.storage;

import io.oneheap.protocol.net.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * Where a server's files are within the data directory that it is given. A machine may run servers
 * of several stripes, so each has a subdirectory, unless the heap has only one stripe.
 */
public final class StripeDirectories {
  private StripeDirectories() {}

  public static Path of(Path data, int stripe, int count) {
    return count == 1 ? data : data.resolve("stripe-" + stripe);
  }

  /**
   * Like {@link #of}, but finds a heap that was stored for another count. The server then refuses
   * it, and does not wait on an empty directory beside it.
   */
  public static Path find(Path data, int stripe, int count) {
    if (holdsHeap(data)) {
      return data;
    }
    return IntStream.range(0, count == 1 ? Topology.MAX_STRIPES : 0)
        .mapToObj(other -> data.resolve("stripe-" + other))
        .filter(StripeDirectories::holdsHeap)
        .findFirst()
        .orElse(of(data, stripe, count));
  }

  /** Returns whether a data directory holds any stripe of any heap. */
  public static boolean holdAnyHeap(Path data) {
    return holdsHeap(find(data, 0, 1));
  }

  private static boolean holdsHeap(Path directory) {
    return Files.exists(directory.resolve(Identity.FILE));
  }
}
