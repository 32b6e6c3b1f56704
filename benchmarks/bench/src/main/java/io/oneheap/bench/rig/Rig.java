package io.oneheap.bench.rig;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.node.Assignment.Role;
import io.oneheap.bench.servers.PeerServers;
import io.oneheap.bench.servers.Servers;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.Configuration;
import io.oneheap.transport.Security;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The servers and nodes of one run. */
public final class Rig {
  private final WorkloadKind workload;
  private final Scale scale;
  private final Subject subject;
  private final Workspace workspace;
  private final @Nullable LocalCluster cluster;
  private final Servers servers;
  private final Node.Source nodes;

  /** Returns once the servers serve and any workers have come. */
  public Rig(
      WorkloadKind workload,
      Scale scale,
      Subject subject,
      Machine machine,
      Workspace workspace,
      Consumer<String> progress) {
    this.workload = workload;
    this.scale = scale;
    this.subject = subject;
    this.workspace = workspace;
    if (subject.peer() != null && !subject.servers().isEmpty()) {
      cluster = null;
      servers = new PeerServers(subject.servers(), List.of());
    } else if (subject.peer() != null) {
      progress.accept("Starting " + subject.peerName() + " in " + workspace.directory());
      cluster = null;
      servers = subject.peer().start(workload, workspace, machine.servers());
    } else if (subject.servers().isEmpty()) {
      ClusterSpec spec =
          ClusterSpec.defaults()
              .withJvm(machine.servers())
              .withTls(subject.tls())
              .withStripes(subject.stripes());
      cluster =
          workspace.start(
              () -> LocalCluster.launch(workspace.directory(), spec), LocalCluster::killAll);
      String each = cluster.stripes() == 1 ? "" : " for each of " + cluster.stripes() + " stripes";
      progress.accept("Starting an active and two mirrors" + each + " in " + workspace.directory());
      cluster.awaitServing();
      servers = new HeapServers(Address.parseAll(cluster.addresses()), cluster.security());
    } else {
      cluster = null;
      servers =
          HeapServers.given(
              subject.servers(),
              subject.stripes(),
              Security.of(Configuration.load(), Party.OPERATOR));
    }
    if (subject.listen() == null) {
      Jvm jvm = machine.nodes();
      nodes =
          new LocalNodes(workspace, cluster == null ? jvm : jvm.plusOptions(cluster.nodeOption()));
    } else {
      progress.accept("Waiting at " + subject.listen() + " for " + scale.nodes() + " nodes");
      nodes = new Workers(workspace, subject.listen(), scale.nodes());
    }
  }

  public Servers servers() {
    return servers;
  }

  /** Only for a local subject. */
  public LocalCluster cluster() {
    return Objects.requireNonNull(cluster);
  }

  /** Starts nodes that divide the workload's items among themselves, and waits until they join. */
  public List<Node> startNodes(Role role, int count) {
    return Parallel.map(
        IntStream.range(0, count).boxed().toList(),
        index ->
            nodes.start(
                new Assignment(
                    workload, scale, subject.peerName(), servers.addresses(), role, index, count)));
  }

  public void stop(List<Node> started) {
    Parallel.forEach(started, Node::stop);
  }

  /** Erases a server's disk, and starts it again. */
  public void replace(LocalServer server) {
    workspace.start(
        () -> {
          server.wipe();
          server.start();
          return server;
        },
        LocalServer::kill);
  }
}
