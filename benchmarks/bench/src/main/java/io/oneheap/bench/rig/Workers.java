package io.oneheap.bench.rig;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.Ledgers;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The nodes that {@link Worker}s offer, with a {@link Line} for each. */
final class Workers implements Node.Source {
  private static final Duration ARRIVAL_LIMIT = Duration.ofMinutes(10);
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(30);
  private static final Duration STOP_LIMIT = Duration.ofMinutes(5);

  /** A phase starts at one time of day on all machines, and staleness is measured across them. */
  private static final long MOST_SKEW_MILLIS = 200;

  private final List<Line> lines = new ArrayList<>();

  /** Waits until workers have offered this many nodes. */
  Workers(Workspace workspace, Address listen, int count) {
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(listen.host(), listen.port()), count);
      listener.setSoTimeout((int) ARRIVAL_LIMIT.toMillis());
      while (lines.size() < count) {
        Line line = new Line(listener.accept(), "worker");
        lines.add(workspace.start(() -> line, Line::close));
        greet(line);
      }
    } catch (SocketTimeoutException e) {
      throw new ClusterException(
          "Workers offered only %d of %d nodes. Start more, or lower --nodes."
              .formatted(lines.size(), count));
    } catch (IOException e) {
      throw new ClusterException("Could not listen for workers at " + listen, e);
    }
    Collections.shuffle(lines); // So that the first few, which audit, are on different machines.
  }

  @Override
  public Node start(Assignment assignment) {
    Line line = lines.get(assignment.index());
    line.send(Messages.write(assignment));
    line.receive(LocalNodes.JOIN_LIMIT.multipliedBy(2));
    return new RemoteNode(line);
  }

  private static void greet(Line line) {
    long beforeMillis = System.currentTimeMillis();
    line.send(Line.GREETING);
    String clock = line.receive(GREETING_LIMIT);
    if (!clock.matches("\\d{1,18}")) {
      throw line.failure("is no `oneheap bench-worker` of this version.");
    }
    long millis = Long.parseLong(clock);
    long skewMillis = Math.max(beforeMillis - millis, millis - System.currentTimeMillis());
    if (skewMillis > MOST_SKEW_MILLIS) {
      throw line.failure("has a clock that is " + skewMillis + " ms off. Set the clocks by NTP.");
    }
  }

  private static final class RemoteNode implements Node {
    private final Line line;
    private String ledger = "";

    RemoteNode(Line line) {
      this.line = line;
    }

    @Override
    public void send(String text) {
      line.send(text);
    }

    @Override
    public Optional<String> poll(Duration limit) {
      return line.poll(limit);
    }

    @Override
    public String receive(Duration limit) {
      return line.receive(limit);
    }

    @Override
    public void stop() {
      line.send(Line.STOP);
      ledger = line.receive(STOP_LIMIT);
    }

    @Override
    public Ledgers ledger() {
      return Ledgers.fromText(ledger);
    }
  }
}
