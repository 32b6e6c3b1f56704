package io.oneheap.admin.console;

import io.oneheap.protocol.operator.Durations;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.replication.base.ReplicaStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;

/** One server's {@link Vitals} in Prometheus's text format. No label names a lock or a node. */
final class Metrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
  private static final String PREFIX = "oneheap_";

  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  private Metrics() {}

  static byte[] of(Vitals vitals) throws IOException {
    Metrics metrics = new Metrics();
    metrics.addReplica(vitals);
    metrics.addContents(vitals.status().contents());
    metrics.gauge(
        "store_objects_ratio",
        "How much of its room for objects is taken.",
        vitals.objectsPercent() / 100.0);
    metrics.addWork(vitals);
    return metrics.text();
  }

  static byte[] of(FollowerVitals vitals) throws IOException {
    Metrics metrics = new Metrics();
    metrics.gauge(
        "backup_restorable", "1 once it has a whole copy.", vitals.isRestorable() ? 1 : 0);
    metrics.gauge(
        "backup_lag_seconds", "It has all that was saved this long ago.", vitals.lagSeconds());
    metrics.gauge("backup_bytes", "Disk that the archive takes.", vitals.bytes());
    metrics.gauge("backup_max_bytes", "Disk that it may take.", vitals.maxBytes());
    return metrics.text();
  }

  private byte[] text() throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return text.toByteArray();
  }

  private void addReplica(Vitals vitals) {
    ServerStatus status = vitals.status();
    var roles = GaugeSnapshot.builder().name(PREFIX + "server_role").help("1 for its role now.");
    for (ReplicaStatus.Phase phase : ReplicaStatus.Phase.values()) {
      String role = phase.name().toLowerCase(Locale.ROOT);
      var point = GaugeDataPointSnapshot.builder().labels(Labels.of("role", role));
      roles.dataPoint(point.value(role.equals(status.role()) ? 1 : 0).build());
    }
    all.metricSnapshot(roles.build());
    double caughtUp =
        status.isInStep()
            ? 1
            : (double) vitals.catchUpDoneBytes() / Math.max(1, vitals.catchUpTotalBytes());
    gauge("catch_up_ratio", "How much it has of what it needs to be a copy.", caughtUp);
    gauge("stripe", "The index of its stripe.", status.stripe());
    gauge("stripes", "How many stripes the heap has.", status.topology().count());
    gauge("view", "The latest view that it knows of.", status.view());
    gauge("mirrors_in_step", "Mirrors that keep up with this active.", vitals.mirrorsInStep());
    gauge("unsaved_bytes", "Logged by this active and not yet saved.", vitals.unsavedBytes());
    gauge("disk_free_bytes", "Free space in its data directory.", vitals.freeDiskBytes());
    gauge("warnings", "Warnings that `oneheap status` shows.", status.warnings().size());
    counter("activations", "Times that it became the active.", vitals.activations());
    counter("cpu_seconds", "CPU time of its process.", status.cpuNanos() / 1e9);
  }

  private void addContents(ServerStatus.Contents contents) {
    gauge("nodes", "Nodes whose leases are live.", contents.nodes());
    gauge("objects", "Objects in the store.", contents.objects());
    gauge("store_bytes", "Memory that the objects take.", contents.storeBytes());
    gauge("store_capacity_bytes", "Memory that they may take.", contents.capacityBytes());
    gauge("locks_granted", "Grants that nodes have from this active.", contents.grants());
  }

  private void addWork(Vitals vitals) {
    ServerStatus.Counters counters = vitals.status().counters();
    counter("batches", "Batches applied.", counters.batches());
    counter("lock_grants", "Locks granted to nodes.", counters.grants());
    counter("lock_recalls", "Grants recalled from nodes.", counters.recalls());
    counter("lease_expirations", "Nodes expired for their silence.", vitals.leaseExpiries());
    counter(
        "unfinished_sections", "Partly saved when their node ended.", vitals.unfinishedSections());
    counter("to_nodes_bytes", "Sent to nodes.", counters.nodeBytesSent());
    counter("from_nodes_bytes", "Received from nodes.", counters.nodeBytesReceived());
    counter("to_peers_bytes", "Sent to the other servers.", counters.peerBytesSent());
    counter("from_peers_bytes", "Received from the other servers.", counters.peerBytesReceived());
    counter("garbage_cycles", "Garbage collection cycles.", counters.garbageCycles());
    counter("freed_objects", "Objects freed as garbage.", counters.freedObjects());
    histogram("save_seconds", "From logging a batch to saving it.", vitals.saves());
    histogram("lock_wait_seconds", "A node's time in a lock's queue.", vitals.lockWaits());
    addParts(vitals.parts());
  }

  private void addParts(Vitals.Parts parts) {
    counter("parts_prepared", "Parts of batches over several stripes.", parts.prepared());
    counter("parts_aborted", "Parts whose batches were aborted.", parts.aborted());
    counter("parts_resolved", "Parts decided by asking other stripes.", parts.resolved());
    gauge("parts_undecided", "Prepared parts that await their outcomes.", parts.undecided());
    gauge("parts_kept", "Committed parts that may yet be asked about.", parts.commitsKept());
  }

  private void gauge(String name, String help, Number value) {
    var point = GaugeDataPointSnapshot.builder().value(value.doubleValue()).build();
    all.metricSnapshot(
        GaugeSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }

  private void counter(String name, String help, Number value) {
    var point = CounterDataPointSnapshot.builder().value(value.doubleValue()).build();
    all.metricSnapshot(
        CounterSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }

  private void histogram(String name, String help, Durations times) {
    var point =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(ClassicHistogramBuckets.of(Durations.bounds(), times.counts()))
            .sum(times.sumSeconds())
            .build();
    all.metricSnapshot(
        HistogramSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }
}
