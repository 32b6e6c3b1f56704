package io.oneheap.bench;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.node.BenchNode;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.workload.Ledgers;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The processes and the directory of one run. Closing it removes them all, and so does Ctrl-C.
 * Whatever makes a file or a process is synchronized, so nothing appears behind the clean-up.
 */
final class Rig implements AutoCloseable {
  private static final String WOVEN_PACKAGES = "com.larkspur";

  /** JVMs that start take so much CPU that many at once would cost the others their leases. */
  private static final int STARTING_AT_ONCE = 12;

  private static final Duration JOIN_LIMIT = Duration.ofMinutes(5);

  private final Settings settings;
  private final Thread onExit = new Thread(this::dismantle, "clean-up");
  private final List<NodeProcess> nodes = new ArrayList<>();
  private @Nullable Path directory;
  private @Nullable LocalCluster cluster;
  private boolean dismantled;

  Rig(Settings settings) {
    this.settings = settings;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Starts the servers, without waiting for them. */
  synchronized LocalCluster launchServers() {
    requireStanding();
    Path parent = settings.machine().parent();
    try {
      directory = Files.createTempDirectory(Files.createDirectories(parent), "oneheap-");
    } catch (IOException e) {
      throw new ClusterException("Could not make a directory in " + parent, e);
    }
    ClusterSpec spec = ClusterSpec.defaults().withJvm(settings.machine().servers());
    cluster = LocalCluster.launch(directory, spec);
    return cluster;
  }

  synchronized LocalCluster cluster() {
    return Objects.requireNonNull(cluster);
  }

  /** Starts nodes that divide the workload's items among themselves, and waits until they join. */
  List<NodeProcess> startNodes(String role, int count) {
    List<NodeProcess> started = new ArrayList<>();
    for (int joined = 0; joined < count; joined++) {
      while (started.size() < Math.min(count, joined + STARTING_AT_ONCE)) {
        started.add(startNode(role, started.size(), count));
      }
      started.get(joined).receive(JOIN_LIMIT);
    }
    return started;
  }

  private synchronized NodeProcess startNode(String role, int index, int count) {
    requireStanding();
    Jvm jvm = settings.machine().nodes();
    NodeSpec spec =
        new NodeSpec(
            jvm.plusOptions(settings.workload().nodeOptions(settings.scale())),
            WOVEN_PACKAGES,
            cluster().addresses());
    Path log = cluster().directory().resolve(role + "-" + index + ".log");
    NodeProcess node = NodeProcess.start(spec, log, BenchNode.class, ledgerBeside(log).toString());
    nodes.add(node);
    node.send(Messages.write(new Assignment(settings.workload(), settings.scale(), index, count)));
    return node;
  }

  Ledgers ledger(NodeProcess node) {
    return Ledgers.read(ledgerBeside(node.log()));
  }

  private static Path ledgerBeside(Path log) {
    return Path.of(log + ".ledger");
  }

  synchronized void replace(LocalServer server) {
    requireStanding();
    server.wipe();
    server.start();
  }

  @Override
  public void close() {
    dismantle();
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      // Ctrl-C took the processes from under this thread. What it saw of that is no news.
      while (true) {
        LockSupport.park();
      }
    }
  }

  private synchronized void dismantle() {
    if (dismantled) {
      return;
    }
    dismantled = true;
    nodes.forEach(NodeProcess::kill);
    if (cluster != null) {
      cluster.killAll();
    }
    if (directory != null && !settings.machine().keep()) {
      Directories.delete(directory);
    }
  }

  private void requireStanding() {
    if (dismantled) {
      throw new ClusterException("The run was interrupted");
    }
  }
}
