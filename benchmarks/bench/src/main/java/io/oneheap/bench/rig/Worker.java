package io.oneheap.bench.rig;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs benchmark nodes on this machine for a driver on another, for one run. It listens on no port,
 * and the driver chooses no program, file or JVM option: only a workload, its size and its servers.
 */
public final class Worker {
  private static final Duration DIAL_LIMIT = Duration.ofMinutes(10);
  private static final Duration IDLE_LIMIT = Duration.ofDays(7);
  private static final Duration POLL = Duration.ofMillis(50);

  private Worker() {}

  /** Offers the driver {@code count} nodes, and returns when it leaves. */
  public static void serve(Address driver, int count, Machine machine) {
    List<Line> lines = new ArrayList<>();
    lines.add(
        Await.value(DIAL_LIMIT, () -> dial(driver))
            .orElseThrow(() -> new ClusterException("No driver listens at " + driver)));
    for (int offered = 1; offered < count; offered++) {
      dial(driver).ifPresent(lines::add); // A driver that has enough nodes listens no more.
    }
    try (Workspace workspace = new Workspace(machine.parent(), machine.keep())) {
      LocalNodes nodes = new LocalNodes(workspace, machine.nodes());
      Parallel.forEach(lines, line -> relay(line, nodes));
    } finally {
      lines.forEach(Line::close);
    }
  }

  private static Optional<Line> dial(Address driver) {
    try {
      return Optional.of(new Line(new Socket(driver.host(), driver.port()), "driver"));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static void relay(Line line, LocalNodes nodes) {
    try {
      if (!line.receive(IDLE_LIMIT).equals(Line.GREETING)) {
        throw line.failure("is no `oneheap bench` of this version.");
      }
      line.send(Long.toString(System.currentTimeMillis()));
      while (true) {
        Node node = nodes.start(Messages.read(line.receive(IDLE_LIMIT), Assignment.class));
        line.send("");
        relayUntilStopped(line, node);
        node.stop();
        line.send(node.ledger().toText());
      }
    } catch (ClusterException e) {
      if (!line.hasEnded()) {
        throw e;
      }
    }
  }

  private static void relayUntilStopped(Line line, Node node) {
    while (true) {
      Optional<String> reply = node.poll(Duration.ZERO);
      reply.ifPresent(line::send);
      Optional<String> order = line.poll(reply.isPresent() ? Duration.ZERO : POLL);
      if (order.filter(Line.STOP::equals).isPresent()) {
        return;
      }
      order.ifPresent(node::send);
    }
  }
}
