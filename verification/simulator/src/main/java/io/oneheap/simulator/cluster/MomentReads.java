package io.oneheap.simulator.cluster;

import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.simulator.model.KnownBatch;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.trace.Promise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a thread read in one moment. All of it must be a single state of the heap. */
final class MomentReads {
  private record Scan(long afterBucket, int limit, Page page) {}

  final long openedNanos;
  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Map<LockedCell, LockedCell.Version> versions = new LinkedHashMap<>();
  private final List<Scan> scans = new ArrayList<>();
  private final List<KnownBatch> overlays = new ArrayList<>();
  private boolean lost;

  MomentReads(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    this.openedNanos = cluster.world.nowNanos();
  }

  /**
   * A server has no past from before a snapshot that it loaded, or beyond garbage that is collected
   * or about to be.
   */
  boolean mayBeLost(long sinceNanos) {
    return cluster.trace.count("snapshots loaded") > 0
        || cluster.trace.count("server condemns") > 0
        || (cluster.trace.count("partitions move") > 0
            && cluster.world.nowNanos() - sinceNanos
                > cluster.setup.garbage().momentNanos() * 9 / 10)
        || cluster.trace.count("verdicts prepared") > 0
        || cluster.trace.count("steps with standing doubts") > 0;
  }

  boolean isLost() {
    return lost;
  }

  /**
   * A snapshot ends when the servers forget its past, or at an object that may be younger than it.
   */
  void lose(boolean atNewObject) {
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(
        atNewObject || mayBeLost(openedNanos), "a snapshot on %s was lost", node);
    lost = true;
  }

  boolean has(LockedCell cell) {
    return versions.containsKey(cell);
  }

  /** The thread has saved its writes in place, so they go on lying over this moment. */
  void overlay(KnownBatch own) {
    overlays.add(own);
  }

  void read(LockedCell.Version version) {
    if (version.batch.fate == KnownBatch.Fate.DRAFT || overlays.contains(version.batch)) {
      return; // The thread's own writes lie over its moment.
    }
    LockedCell.Version before = versions.put(version.cell, version);
    Promise.MOMENT_IS_ONE_STATE.check(
        before == null || before == version, "it shows %s and %s", before, version);
  }

  /** A snapshot shows every change that was saved before it began. */
  void checkFresh(LockedCell.Version version) {
    Promise.NO_STALE_SERVICE.check(
        version.next == null || version.next.batch.savedByNanos >= openedNanos,
        "a snapshot on %s shows %s, which had been replaced",
        node,
        version);
  }

  void scanned(long afterBucket, int limit, Page page) {
    scans.add(new Scan(afterBucket, limit, page));
  }

  void check() {
    for (LockedCell.Version version : versions.values()) {
      for (LockedCell.Version other : versions.values()) {
        Promise.MOMENT_IS_ONE_STATE.check(
            other.batch.floor.of(version.cell) <= version.count,
            "it shows %s, which came after %s was replaced",
            other,
            version);
      }
    }
    if (versions.keySet().containsAll(cluster.layout.buckets)) {
      scans.forEach(this::check);
    }
  }

  /** A page may list too many buckets, since its reader looks into each, but never too few. */
  private void check(Scan scan) {
    List<Long> filled =
        cluster.layout.buckets.stream()
            .filter(bucket -> !Objects.requireNonNull(versions.get(bucket)).content.isEmpty())
            .map(bucket -> bucket.object)
            .toList();
    List<Long> listed = scan.page.buckets().stream().map(Handle::id).toList();
    long last = listed.isEmpty() ? scan.afterBucket : listed.get(listed.size() - 1);
    boolean whole =
        scan.limit == 0
            ? scan.page.entries() == filled.size()
            : filled.stream()
                .filter(id -> id > scan.afterBucket && (id <= last || !scan.page.more()))
                .allMatch(listed::contains);
    Promise.MOMENT_IS_ONE_STATE.check(whole, "it shows entries in %s, and %s", filled, scan);
  }
}
