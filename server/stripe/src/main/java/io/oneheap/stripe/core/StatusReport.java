package io.oneheap.stripe.core;

import io.oneheap.protocol.ThisRelease;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.session.ActiveView;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Gathers what a server tells an operator about itself. */
record StatusReport(
    ServerSettings settings,
    Host host,
    SavedState saved,
    Counters counters,
    PeerGreetings peers,
    Placement placement) {
  ServerStatus read(ReplicaStatus log, @Nullable ActiveView active, List<String> otherWarnings) {
    String catchUp =
        log.catchUpTotalBytes() == 0
            ? ""
            : log.catchUpDoneBytes() + " of " + log.catchUpTotalBytes() + " bytes";
    return new ServerStatus(
        log.phase().name().toLowerCase(Locale.ROOT),
        ThisRelease.RELEASE,
        saved.level(),
        host.pid(),
        host.cpuNanos().getAsLong(),
        log.heap(),
        log.view(),
        settings.stripe(),
        settings.self(),
        saved.stripes(),
        new ServerStatus.Log(log.end(), log.applied(), catchUp),
        new ServerStatus.Contents(
            saved.roster().live().size(),
            saved.store().objects(),
            saved.store().usedBytes(),
            settings.capacityBytes(),
            active == null ? 0 : active.grants()),
        counters.toStatus(),
        peers.lacksData(),
        warnings(log, active, otherWarnings));
  }

  private List<String> warnings(
      ReplicaStatus log, @Nullable ActiveView active, List<String> otherWarnings) {
    List<String> warnings = new ArrayList<>(log.troubles());
    warnings.addAll(otherWarnings);
    placement.warning().ifPresent(warnings::add);
    if (log.lowDisk()) {
      warnings.add("The disk has only " + (log.freeDiskBytes() >> 20) + " MB free.");
    }
    Capacity.warning(settings, saved.store()).ifPresent(warnings::add);
    if (active != null && active.awaited() > 0) {
      warnings.add("Some locks wait for " + active.awaited() + " nodes to check in or expire.");
    }
    if (peers.lacksData()) {
      warnings.add("This stripe " + ServerStatus.LACKS_DATA);
    }
    if (active != null) {
      warnings.addAll(active.linkWarnings());
    }
    return List.copyOf(warnings);
  }
}
