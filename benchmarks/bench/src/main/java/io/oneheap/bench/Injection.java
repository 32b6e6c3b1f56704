package io.oneheap.bench;

import io.oneheap.bench.rig.Rig;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.protocol.operator.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One fault, from when it strikes until its victim is back or the run ends. */
final class Injection {
  /** Twice a lease, so that a frozen node expires and has to rejoin. */
  private static final Duration FREEZE = Duration.ofSeconds(6);

  private final Fault fault;
  private final int second;
  private final long struckNanos = System.nanoTime();
  private final List<String> victims = new ArrayList<>();
  private @Nullable Runnable thaw;
  private @Nullable LocalServer catchingUp;
  private @Nullable Duration catchUp;

  /** Strikes now. A fault that needs a node takes the one that is given. */
  Injection(Fault fault, int second, Rig rig, NodeProcess node) {
    this.fault = fault;
    this.second = second;
    switch (fault) {
      case KILL_ACTIVE -> active(rig).kill();
      case FREEZE_ACTIVE -> freeze(active(rig));
      case SWITCHOVER -> {
        active(rig);
        rig.cluster().switchOver();
      }
      case KILL_MIRROR -> mirror(rig).kill();
      case FREEZE_MIRROR -> freeze(mirror(rig));
      case WIPE_MIRROR -> {
        catchingUp = mirror(rig);
        rig.replace(catchingUp);
      }
      case KILL_NODE -> named(node).kill();
      case FREEZE_NODE -> {
        named(node).freeze();
        thaw = node::thaw;
      }
      case KILL_ACTIVE_AND_NODE -> {
        LocalServer active = active(rig);
        // Frozen first, so that the active cannot learn of the node's death and save it.
        active.freeze();
        named(node).kill();
        active.kill();
      }
    }
  }

  Fault fault() {
    return fault;
  }

  int second() {
    return second;
  }

  String victims() {
    return String.join(" and ", victims);
  }

  /** How long a wiped mirror took to be in step again, if it was before the run ended. */
  @Nullable Duration catchUp() {
    return catchUp;
  }

  /** Call often. */
  void follow() {
    if (elapsed().compareTo(FREEZE) >= 0) {
      endFreeze();
    }
    if (catchingUp != null && catchingUp.status().filter(ServerStatus::isInStep).isPresent()) {
      catchUp = elapsed();
      catchingUp = null;
    }
  }

  void endFreeze() {
    if (thaw != null) {
      thaw.run();
      thaw = null;
    }
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - struckNanos);
  }

  private void freeze(LocalServer server) {
    server.freeze();
    thaw = server::thaw;
  }

  private LocalServer active(Rig rig) {
    LocalServer active = rig.cluster().active();
    victims.add("the active, " + active);
    return active;
  }

  private LocalServer mirror(Rig rig) {
    LocalServer mirror = rig.cluster().mirrors().get(0);
    victims.add("a mirror, " + mirror);
    return mirror;
  }

  private NodeProcess named(NodeProcess node) {
    victims.add("the node with pid " + node.pid());
    return node;
  }
}
