package io.oneheap.replication.storage;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a server's files are within the data directory that it is given. A machine may run servers
 * of several stripes, so each has a subdirectory, unless the heap began with only one stripe. That
 * one then stays where it is, and any added stripe's subdirectory lies among its files.
 */
public final class StripeDirectories {
  private StripeDirectories() {}

  public static Path of(Path data, int stripe, int count) {
    return count == 1 ? data : data.resolve("stripe-" + stripe);
  }

  /**
   * Like {@link #of}, but finds a stripe that was stored under another count. It also finds a wrong
   * one, which the server then refuses, and does not wait on an empty directory beside it.
   */
  public static Path find(Path data, int stripe, int count) {
    if (holdsHeap(data) && (stripe == 0 || !hasRoomForOthers(data))) {
      return data;
    }
    return (count == 1 ? within(data).stream() : Stream.<Path>empty())
        .filter(directory -> !StripeId.isAdded(idIn(directory)))
        .findFirst()
        .orElse(of(data, stripe, count));
  }

  /** Returns every directory that holds a stripe of any heap, from the data directory itself on. */
  public static List<Path> within(Path data) {
    return places(data).filter(StripeDirectories::holdsHeap).toList();
  }

  /** Returns every path at which a stripe may lie. */
  public static Stream<Path> places(Path data) {
    Stream<Path> below =
        IntStream.range(0, Topology.MAX_STRIPES)
            .mapToObj(stripe -> of(data, stripe, Topology.MAX_STRIPES));
    return Stream.concat(Stream.of(data), below);
  }

  /**
   * Returns a directory's stripe's id, or 0. It takes no lock, since a server may be running there.
   */
  public static long idIn(Path directory) {
    try {
      return Identity.parse(Files.readAllBytes(directory.resolve(Identity.FILE))).heap();
    } catch (IOException e) {
      return 0; // Whoever opens it is told what is wrong.
    }
  }

  /** Stripe 0 lies in the data directory itself if it was ever copied there as the only one. */
  private static boolean hasRoomForOthers(Path data) {
    long id = idIn(data);
    return StripeId.count(id) == 1 || (StripeId.stripe(id) == 0 && !data.endsWith("stripe-0"));
  }

  private static boolean holdsHeap(Path directory) {
    return Files.exists(directory.resolve(Identity.FILE));
  }
}
