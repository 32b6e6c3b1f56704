package io.oneheap.simulator;

import io.oneheap.node.Handle;
import io.oneheap.node.Page;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a thread read in one snapshot. All of it must be a single state of the heap. */
final class SnapshotReads {
  private record Scan(long afterBucket, int limit, Page page) {}

  final long openedNanos;
  private final int checkIns;
  private final Simulation simulation;
  private final SimulatedNode node;
  private final Map<Cell, Cell.Version> versions = new LinkedHashMap<>();
  private final List<Scan> scans = new ArrayList<>();
  private boolean lost;

  SnapshotReads(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    this.openedNanos = simulation.world.nowNanos();
    this.checkIns = node.checkIns();
  }

  boolean isLost() {
    return lost;
  }

  /** A snapshot ends with its connection, or at an object that may be younger than it. */
  void lose(boolean atNewObject) {
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(
        atNewObject || node.checkIns() != checkIns, "a snapshot on %s was lost", node);
    lost = true;
  }

  void read(Cell.Version version) {
    Cell.Version before = versions.put(version.cell, version);
    Promise.SNAPSHOT_IS_ONE_STATE.check(
        before == null || before == version, "it shows %s and %s", before, version);
  }

  void scanned(long afterBucket, int limit, Page page) {
    scans.add(new Scan(afterBucket, limit, page));
  }

  void check() {
    for (Cell.Version version : versions.values()) {
      for (Cell.Version other : versions.values()) {
        Promise.SNAPSHOT_IS_ONE_STATE.check(
            other.batch.floor.of(version.cell) <= version.count,
            "it shows %s, which came after %s was replaced",
            other,
            version);
      }
    }
    if (versions.keySet().containsAll(simulation.layout.buckets)) {
      scans.forEach(this::check);
    }
  }

  /** A page may list too many buckets, since its reader looks into each, but never too few. */
  private void check(Scan scan) {
    List<Long> filled =
        simulation.layout.buckets.stream()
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
    Promise.SNAPSHOT_IS_ONE_STATE.check(whole, "it shows entries in %s, and %s", filled, scan);
  }
}
