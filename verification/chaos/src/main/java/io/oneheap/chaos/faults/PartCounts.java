package io.oneheap.chaos.faults;

import io.oneheap.admin.client.StripeServers;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.protocol.operator.Vitals;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the servers have done with parts of batches over several stripes. A killed server counts as
 * of the last time that it was asked.
 */
final class PartCounts {
  private final Map<Long, Vitals.Parts> byProcess = new HashMap<>();

  void ask(LocalCluster cluster) {
    StripeServers.askAll(
            cluster.servers().stream().map(LocalServer::address).toList(), cluster.security())
        .forEach(answer -> answer.ifPresent(it -> byProcess.put(it.status().pid(), it.parts())));
  }

  @Override
  public String toString() {
    return "%,d parts were prepared, %,d aborted, and %,d decided by asking other stripes"
        .formatted(
            sum(Vitals.Parts::prepared), sum(Vitals.Parts::aborted), sum(Vitals.Parts::resolved));
  }

  private long sum(ToLongFunction<Vitals.Parts> count) {
    return byProcess.values().stream().mapToLong(count).sum();
  }
}
