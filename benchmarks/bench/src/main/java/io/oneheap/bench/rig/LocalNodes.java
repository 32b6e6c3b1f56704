package io.oneheap.bench.rig;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.node.BenchNode;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Starts nodes on this machine. */
final class LocalNodes implements Node.Source {
  static final Duration JOIN_LIMIT = Duration.ofMinutes(5);
  private static final String WOVEN_PACKAGES = "com.larkspur";

  /** JVMs that start take so much CPU that many at once would cost the others their leases. */
  private final Semaphore starting =
      new Semaphore(Math.min(12, 1 + Runtime.getRuntime().availableProcessors()));

  private final Workspace workspace;
  private final Jvm jvm;

  LocalNodes(Workspace workspace, Jvm jvm) {
    this.workspace = workspace;
    this.jvm = jvm;
  }

  @Override
  public LocalNode start(Assignment assignment) {
    String name = assignment.role() + "-" + assignment.index();
    Path log = workspace.directory().resolve(name + ".log");
    Path ledger = workspace.directory().resolve(name + ".ledger");
    starting.acquireUninterruptibly();
    try {
      NodeProcess process =
          workspace.start(() -> launch(assignment, log, ledger), NodeProcess::kill);
      process.send(Messages.write(assignment));
      process.receive(JOIN_LIMIT);
      return new LocalNode(process, ledger);
    } finally {
      starting.release();
    }
  }

  private NodeProcess launch(Assignment assignment, Path log, Path ledger) {
    // As on machines of their own, nodes do not flush one another out of a processor's caches.
    Jvm own = jvm.withShareOfCpus(assignment.index(), assignment.count());
    if (assignment.peer() != null) {
      return NodeProcess.startWithoutAgent(own, log, BenchNode.class, ledger.toString());
    }
    Jvm sized = own.plusOptions(assignment.workload().nodeOptions(assignment.scale()));
    NodeSpec spec = new NodeSpec(sized, WOVEN_PACKAGES, assignment.servers());
    return NodeProcess.start(spec, log, BenchNode.class, ledger.toString());
  }
}
