package io.oneheap.simulator.faults;

import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.Wire;
import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeNetwork;
import io.oneheap.simulator.world.FakeProcess;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Every way to harm a simulation. Each fault lasts until it is healed, and counts as an excuse. */
public final class Faults {
  /** Something that is wrong now. */
  public final class Fault {
    private final String what;
    private final List<Runnable> cures = new ArrayList<>();

    private Fault(String what, Object host, Runnable cure) {
      this.what = what;
      cures.add(cure);
      cures.add(cluster.excuses.blame(host.toString()));
      unhealed.add(this);
    }

    public void heal() {
      if (unhealed.remove(this)) {
        cluster.trace.note("", "fault healed", what);
        cures.forEach(Runnable::run);
      }
    }
  }

  private final SimulatedCluster cluster;
  private final Set<Fault> unhealed = new LinkedHashSet<>();

  public Faults(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public boolean areAllHealed() {
    return unhealed.isEmpty();
  }

  public void healAll() {
    List.copyOf(unhealed).forEach(Fault::heal);
  }

  public Fault kill(SimulatedServer server) {
    return stop(server, FakeProcess.Death.KILL);
  }

  public Fault stop(SimulatedServer server, FakeProcess.Death death) {
    boolean killed = death == FakeProcess.Death.KILL;
    Fault fault = begin(killed ? "server killed" : "server loses power", server, server::start);
    server.die(death);
    return fault;
  }

  /** Stops a server, and changes its files before it starts again. */
  public Fault damage(SimulatedServer server, String how, Consumer<FakeDirectory> change) {
    server.die(FakeProcess.Death.POWER_LOSS);
    change.accept(server.disk.files());
    return begin("disk " + how, server, server::start);
  }

  public Fault pause(SimulatedServer server) {
    server.pause();
    return begin("server paused", server, server::resume);
  }

  public Fault fillDisk(SimulatedServer server) {
    server.disk.files().setFull(true);
    return begin("disk full", server, () -> server.disk.files().setFull(false));
  }

  public Fault jamDisk(SimulatedServer server) {
    server.disk.setStuck(true);
    return begin("disk stuck", server, () -> server.disk.setStuck(false));
  }

  public void kill(SimulatedNode node, FakeProcess.Death death) {
    cluster.trace.note(node, "fault: node dies", death);
    node.die(death);
  }

  public Fault suspend(SimulatedNode node) {
    node.pause();
    return begin("node suspended", node, node::resumeFromSuspension);
  }

  public Fault pause(SimulatedNode node) {
    node.pause();
    return begin("node paused", node, node::resume);
  }

  /** Holds whatever a server or node sends to {@code others}, or they send to it, or both. */
  public Fault cut(Object host, List<?> others, boolean outward, boolean inward) {
    FakeNetwork network = cluster.network;
    String one = host.toString();
    List<String> rest = others.stream().map(Object::toString).toList();
    for (String other : rest) {
      if (outward) {
        network.cutOneWay(one, other);
      }
      if (inward) {
        network.cutOneWay(other, one);
      }
    }
    String what = outward && inward ? "cut both ways" : "cut one way";
    Runnable cure = () -> rest.forEach(other -> network.heal(one, other));
    Fault fault = begin(what, host, cure, outward ? "to" : "from", rest);
    rest.stream()
        .filter(other -> !SimulatedCluster.isServer(other))
        .forEach(node -> fault.cures.add(cluster.excuses.blame(node)));
    return fault;
  }

  public Fault cutOff(SimulatedNode node) {
    return cut(node, cluster.servers, true, true);
  }

  /** Breaks the connections between two hosts. */
  public void reset(Object host, Object other) {
    begin("reset", host, () -> {}, other).heal();
    cluster.network.reset(host.toString(), other.toString());
    cluster.network.reset(other.toString(), host.toString());
  }

  /** Holds up a node's connection to the active. Its other connections, and new ones, work. */
  public Fault stall(SimulatedNode node, boolean outward, boolean inward) {
    Wire wire = Objects.requireNonNull(node.lastWire());
    if (outward) {
      wire.toServer.hold();
    }
    if (inward) {
      wire.toNode.hold();
    }
    return begin("connection stalled", node, wire::resume, "outward", outward, "inward", inward);
  }

  /** Slows every link. Past the servers' patience with one another, that is an outage. */
  public Fault slowNetwork(long maxDelayNanos, Runnable restore) {
    cluster.network.setDelay(0, maxDelayNanos);
    Fault fault = begin("network slow", cluster.servers.get(0), restore, maxDelayNanos);
    fault.cures.add(cluster.excuses.blame(cluster.servers.get(1).host()));
    cluster.nodes.forEach(node -> fault.cures.add(cluster.excuses.blame(node.host())));
    return fault;
  }

  private Fault begin(String what, Object host, Runnable cure, Object... details) {
    cluster.trace.note(host, "fault: " + what, details);
    return new Fault(host + " " + what, host, cure);
  }
}
