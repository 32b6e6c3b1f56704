package io.oneheap.cluster;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.server.DirectMemory;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.backup.IdsInUse;
import io.oneheap.stripe.locks.Tokens;
import io.oneheap.stripe.log.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells each survivor of a recovery the moves that it has missed, and sets its counters for ids by
 * what all the survivors hold. That loads one stripe at a time, but only if some survivor is
 * behind.
 */
final class MissedMoves {
  private final List<Path> paths;
  private final GatheredStripes gathered;
  private final Tenures latest;
  private final IdsInUse ids = new IdsInUse();
  private long lastStamp;

  MissedMoves(Path data, List<Path> paths, GatheredStripes gathered) throws IOException {
    this.paths = paths;
    this.gathered = gathered;
    this.latest = gathered.latestOf(paths);
    this.lastStamp = latest.stamp();
    if (paths.stream().anyMatch(this::isBehind)) {
      readIds(data);
    }
  }

  private boolean isBehind(Path survivor) {
    return !gathered.tableOf(survivor).agreesWith(latest);
  }

  private void readIds(Path data) throws IOException {
    // A JVM allows as much direct memory as heap. The rest is mapped from the disk.
    try (var memory = new DirectMemory(Runtime.getRuntime().maxMemory() / 4 * 3, data)) {
      ObjectStore store = new ObjectStore(memory);
      for (Path path : paths) {
        try (FileDirectory survivor = FileDirectory.open(path)) {
          lastStamp = Math.max(lastStamp, ids.read(survivor, store));
        }
      }
    } catch (UncheckedIOException | MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Returns the era that a survivor's tokens must pass, since they number its next moves, or 0. */
  long eraFor(Path survivor) {
    Partitions missed = gathered.tableOf(survivor).newsIn(latest);
    return Tokens.eraOf(missed.stream().mapToLong(latest::of).max().orElse(0));
  }

  /** Returns what must follow the record of its recovery, which takes one stamp, in its log. */
  List<Consumer<Output>> recordsFor(Path survivor) {
    if (!isBehind(survivor)) {
      return List.of();
    }
    int stripe = paths.indexOf(survivor);
    Partitions owned =
        Partitions.where(each -> latest.stripeOf(Ids.of(1, each), gathered.founders()) == stripe);
    return List.of(
        out -> ids.moveCounters(out, owned, lastStamp + 2),
        out -> Records.tenures(out, stripe, lastStamp + 3, latest));
  }
}
