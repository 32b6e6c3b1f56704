package io.oneheap.cli;

import io.oneheap.admin.client.Aside;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.archive.ArchiveException;
import io.oneheap.replication.archive.ArchiveWriter;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.BackupFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Copies stripes' snapshots into an archive, on other threads, while their logs are followed. */
final class SnapshotCopies {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final ArchiveWriter archive;
  private final RunningHeap heap;
  private final Consumer<String> remarks;

  /** By stripe's id. Each ends with whether it succeeded. */
  private final Map<Long, CompletableFuture<Boolean>> underWay = new HashMap<>();

  SnapshotCopies(ArchiveWriter archive, RunningHeap heap, Consumer<String> remarks) {
    this.archive = archive;
    this.heap = heap;
    this.remarks = remarks;
  }

  boolean areUnderWay() {
    return !underWay.isEmpty();
  }

  /** Begins the copies that are due, and those again that a server broke off. */
  void advance(List<Long> stripes) throws IOException {
    Set<Long> failed = new HashSet<>();
    for (var copy : Map.copyOf(underWay).entrySet()) {
      if (copy.getValue().isDone()) {
        underWay.keySet().remove(copy.getKey());
        if (!result(copy.getValue())) {
          failed.add(copy.getKey());
        }
      }
    }
    boolean areAllDue = underWay.isEmpty() && failed.isEmpty() && archive.wantsSnapshots();
    for (long stripe : stripes) {
      boolean isDue = areAllDue || failed.contains(stripe) || !archive.hasSnapshot(stripe);
      if (isDue && !underWay.containsKey(stripe)) {
        RunningHeap own = heap.copy();
        underWay.put(stripe, Aside.run(() -> tryToCopy(own, stripe)));
      }
    }
  }

  /** Waits for the copies that are under way, whether or not they find room. */
  void awaitAll() throws IOException {
    for (CompletableFuture<Boolean> copy : underWay.values()) {
      try {
        result(copy);
      } catch (ArchiveException.Full e) {
        // It has written nothing.
      }
    }
    underWay.clear();
  }

  /** Returns the result of work on the archive, or throws its failure. */
  static <T> T result(CompletableFuture<T> work) throws IOException {
    try {
      return work.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  private boolean tryToCopy(RunningHeap own, long stripe) {
    try {
      try {
        copy(own, stripe);
        return true;
      } catch (ClusterException e) {
        remarks.accept("A snapshot will be copied again. " + e.getMessage());
        archive.abandonSnapshot(stripe);
        Await.sleep(RETRY_PAUSE);
        return false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void copy(RunningHeap own, long stripe) throws IOException {
    Path draft = archive.beginSnapshot(stripe);
    try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
      new Download(ProgressBar::hidden, out, bytes -> archive.reserve(stripe, bytes))
          .from(() -> new Cut(own, List.of(active(own, stripe))));
      out.force(true);
    }
    Backup backup = BackupFile.read(draft, (done, total) -> {}, (index, chunk) -> true);
    archive.finishSnapshot(stripe, backup.stripes().get(0).position());
  }

  private static Server active(RunningHeap heap, long stripe) {
    return heap.survey()
        .findActive(StripeId.stripe(stripe))
        .filter(active -> active.status().heap() == stripe)
        .orElseThrow(() -> new ClusterException(heap.noActive(StripeId.stripe(stripe))));
  }
}
