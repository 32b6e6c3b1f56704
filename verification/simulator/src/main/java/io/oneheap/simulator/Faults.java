package io.oneheap.simulator;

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
final class Faults {
  /** Something that is wrong now. */
  final class Fault {
    private final String what;
    private final List<Runnable> cures = new ArrayList<>();

    private Fault(String what, Object host, Runnable cure) {
      this.what = what;
      cures.add(cure);
      cures.add(simulation.excuses.blame(host.toString()));
      unhealed.add(this);
    }

    void heal() {
      if (unhealed.remove(this)) {
        simulation.trace.note("", "fault healed", what);
        cures.forEach(Runnable::run);
      }
    }
  }

  private final Simulation simulation;
  private final Set<Fault> unhealed = new LinkedHashSet<>();

  Faults(Simulation simulation) {
    this.simulation = simulation;
  }

  boolean areAllHealed() {
    return unhealed.isEmpty();
  }

  void healAll() {
    List.copyOf(unhealed).forEach(Fault::heal);
  }

  Fault kill(SimulatedServer server) {
    return stop(server, FakeProcess.Death.KILL);
  }

  Fault stop(SimulatedServer server, FakeProcess.Death death) {
    boolean killed = death == FakeProcess.Death.KILL;
    Fault fault = begin(killed ? "server killed" : "server loses power", server, server::start);
    server.die(death);
    return fault;
  }

  /** Stops a server, and changes its files before it starts again. */
  Fault damage(SimulatedServer server, String how, Consumer<FakeDirectory> change) {
    server.die(FakeProcess.Death.POWER_LOSS);
    change.accept(server.disk.files());
    return begin("disk " + how, server, server::start);
  }

  Fault pause(SimulatedServer server) {
    server.pause();
    return begin("server paused", server, server::resume);
  }

  Fault fillDisk(SimulatedServer server) {
    server.disk.files().setFull(true);
    return begin("disk full", server, () -> server.disk.files().setFull(false));
  }

  Fault jamDisk(SimulatedServer server) {
    server.disk.setStuck(true);
    return begin("disk stuck", server, () -> server.disk.setStuck(false));
  }

  void kill(SimulatedNode node, FakeProcess.Death death) {
    simulation.trace.note(node, "fault: node dies", death);
    node.die(death);
  }

  Fault suspend(SimulatedNode node) {
    node.pause();
    return begin("node suspended", node, node::resumeFromSuspension);
  }

  Fault pause(SimulatedNode node) {
    node.pause();
    return begin("node paused", node, node::resume);
  }

  /** Holds whatever a server or node sends to {@code others}, or they send to it, or both. */
  Fault cut(Object host, List<?> others, boolean outward, boolean inward) {
    FakeNetwork network = simulation.network;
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
        .filter(other -> !Simulation.isServer(other))
        .forEach(node -> fault.cures.add(simulation.excuses.blame(node)));
    return fault;
  }

  Fault cutOff(SimulatedNode node) {
    return cut(node, simulation.servers, true, true);
  }

  /** Breaks the connections between two hosts. */
  void reset(Object host, Object other) {
    begin("reset", host, () -> {}, other).heal();
    simulation.network.reset(host.toString(), other.toString());
    simulation.network.reset(other.toString(), host.toString());
  }

  /** Holds up a node's connection to the active. Its other connections, and new ones, work. */
  Fault stall(SimulatedNode node, boolean outward, boolean inward) {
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
  Fault slowNetwork(long maxDelayNanos, Runnable restore) {
    simulation.network.setDelay(0, maxDelayNanos);
    Fault fault = begin("network slow", simulation.servers.get(0), restore, maxDelayNanos);
    fault.cures.add(simulation.excuses.blame(simulation.servers.get(1).host()));
    simulation.nodes.forEach(node -> fault.cures.add(simulation.excuses.blame(node.host())));
    return fault;
  }

  private Fault begin(String what, Object host, Runnable cure, Object... details) {
    simulation.trace.note(host, "fault: " + what, details);
    return new Fault(host + " " + what, host, cure);
  }
}
