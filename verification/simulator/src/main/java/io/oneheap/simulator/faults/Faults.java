package io.oneheap.simulator.faults;

import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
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
      this.what = host + " " + what;
      cures.add(cure);
      unhealed.add(this);
    }

    private Fault blames(SimulatedStripe stripe) {
      cures.add(cluster.excuses.blame(stripe));
      return this;
    }

    private Fault blames(Object node, List<SimulatedStripe> stripes) {
      stripes.forEach(stripe -> cures.add(cluster.excuses.blame(node.toString(), stripe)));
      return this;
    }

    /**
     * Blames what a fault between two hosts troubles. No excuse follows from one between stripes.
     */
    private Fault blamesLinks(Object host, List<?> others) {
      Set<SimulatedStripe> stripes = new LinkedHashSet<>();
      for (Object other : others) {
        if (other instanceof SimulatedServer server) {
          stripes.add(server.stripe);
        } else if (host instanceof SimulatedServer server) {
          stripes.add(server.stripe);
          blames(other, List.of(server.stripe));
        }
      }
      if (host instanceof SimulatedServer server) {
        return stripes.contains(server.stripe) ? blames(server.stripe) : this;
      }
      return blames(host, List.copyOf(stripes));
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
    Fault fault = harm(killed ? "server killed" : "server loses power", server, server::start);
    server.die(death);
    return fault;
  }

  /** Stops a server, and changes its files before it starts again. */
  public Fault damage(SimulatedServer server, String how, Consumer<FakeDirectory> change) {
    server.die(FakeProcess.Death.POWER_LOSS);
    change.accept(server.disk.files());
    return harm("disk " + how, server, server::start);
  }

  public Fault pause(SimulatedServer server) {
    server.pause();
    return harm("server paused", server, server::resume);
  }

  public Fault fillDisk(SimulatedServer server) {
    server.disk.files().setFull(true);
    return harm("disk full", server, () -> server.disk.files().setFull(false));
  }

  public Fault jamDisk(SimulatedServer server) {
    server.disk.setStuck(true);
    if (server.isInStep() && server.status().isActive()) {
      cluster.excuses.excuseStuckActive(server.stripe);
    }
    return harm("disk stuck", server, () -> server.disk.setStuck(false));
  }

  public void kill(SimulatedNode node, FakeProcess.Death death) {
    cluster.trace.note(node, "fault: node dies", death);
    node.die(death);
  }

  public Fault suspend(SimulatedNode node) {
    node.pause();
    return begin("node suspended", node, node::resumeFromSuspension).blames(node, cluster.stripes);
  }

  public Fault pause(SimulatedNode node) {
    node.pause();
    return begin("node paused", node, node::resume).blames(node, cluster.stripes);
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
    return begin(what, host, cure, outward ? "to" : "from", rest).blamesLinks(host, others);
  }

  public Fault cutOff(SimulatedNode node) {
    return cut(node, cluster.servers, true, true);
  }

  public Fault cutOff(SimulatedNode node, int stripe) {
    return cut(node, cluster.stripes.get(stripe).servers, true, true);
  }

  /** Holds whatever one stripe sends to another, or that one sends to it, or both. */
  public Fault cutStripes(int stripe, int other, boolean outward, boolean inward) {
    List<Fault> cuts =
        cluster.stripes.get(stripe).servers.stream()
            .map(server -> cut(server, cluster.stripes.get(other).servers, outward, inward))
            .toList();
    return begin("stripes cut apart", "", () -> cuts.forEach(Fault::heal), stripe, other);
  }

  public Fault killStripe(int stripe) {
    List<Fault> kills = cluster.stripes.get(stripe).servers.stream().map(this::kill).toList();
    return begin("stripe down", "", () -> kills.forEach(Fault::heal), stripe);
  }

  /** Breaks the connections between two hosts. */
  public void reset(Object host, Object other) {
    begin("reset", host, () -> {}, other).blamesLinks(host, List.of(other)).heal();
    cluster.network.reset(host.toString(), other.toString());
    cluster.network.reset(other.toString(), host.toString());
  }

  /** Holds up a node's connection to one active. Its other connections, and new ones, work. */
  public Fault stall(SimulatedNode node, int stripe, boolean outward, boolean inward) {
    Wire wire = Objects.requireNonNull(node.lastWire(stripe));
    if (outward) {
      wire.toServer.hold();
    }
    if (inward) {
      wire.toNode.hold();
    }
    return begin("connection stalled", node, wire::resume, stripe, "out", outward, "in", inward)
        .blames(node, List.of(cluster.stripes.get(stripe)));
  }

  /** Slows every link. Past the servers' patience with one another, that is an outage. */
  public Fault slowNetwork(long maxDelayNanos, Runnable restore) {
    cluster.network.setDelay(0, maxDelayNanos);
    Fault fault = begin("network slow", "", restore, maxDelayNanos);
    cluster.stripes.forEach(stripe -> fault.blames(stripe).blames(stripe));
    cluster.nodes.forEach(node -> fault.blames(node, cluster.stripes));
    return fault;
  }

  private Fault harm(String what, SimulatedServer server, Runnable cure) {
    return begin(what, server, cure).blames(server.stripe);
  }

  private Fault begin(String what, Object host, Runnable cure, Object... details) {
    cluster.trace.note(host, "fault: " + what, details);
    return new Fault(what, host, cure);
  }
}
