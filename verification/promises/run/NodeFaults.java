package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.kill;
import static promises.run.Scene.refuse;
import static promises.run.Scene.thaw;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;

import java.util.List;

/** Faults of one node, alone or together with an active. */
final class NodeFaults {
  static void addAll() {
    add("kill-node", s -> restart(s, 1500));
    add(
        "kill-node-and-active",
        s -> {
          kill(s.node, s.active);
          restart(s, 1500);
        });
    add(
        "kill-node-mid-batch",
        s -> {
          withhold(s);
          kill(s.node);
          Network.heal();
          restart(s, 1500);
        });
    add("freeze-node-briefly", s -> freeze(s, 300 + s.random.nextInt(1500), false));
    add("freeze-node-for-a-lease", s -> freeze(s, 2600 + s.random.nextInt(600), false));
    add("freeze-node-past-lease", s -> freeze(s, 9000, false));
    add(
        "freeze-node-mid-batch",
        s -> {
          withhold(s);
          freeze(s, 4500, false);
        });
    add("freeze-node-and-active", s -> freeze(s, 5000, true));
    add(
        "cut-node",
        s -> cut(s, new Network().cut(List.of(s.node), Cluster.servers), 14_000, false));
    add(
        "deaf-node",
        s -> cut(s, new Network().cutOneWay(Cluster.servers, List.of(s.node)), 5500, false));
    add(
        "mute-node",
        s -> cut(s, new Network().cutOneWay(List.of(s.node), Cluster.servers), 5500, false));
    add(
        "cut-node-and-active",
        s -> cut(s, new Network().cut(List.of(s.node), Cluster.servers), 5500, true));
  }

  /** Plays some of the same faults on a web node. */
  static void addForWebNodes() {
    for (String name :
        List.of(
            "kill-node",
            "kill-node-and-active",
            "kill-node-mid-batch",
            "freeze-node-mid-batch",
            "cut-node",
            "mute-node")) {
      Deck.Fault fault = Deck.faults.get(name);
      add(
          name.replace("node", "web-node"),
          s -> fault.play(new Scene(s.random, s.stripe, WebNode.all())));
    }
  }

  /**
   * For an instant one stripe gets nothing from the node, so that its batches are half delivered.
   */
  static void withhold(Scene s) throws Exception {
    new Network().cutOneWay(List.of(s.node), s.servers).apply();
    s.pause(20, 80);
  }

  static void restart(Scene s, int afterMillis) throws Exception {
    kill(s.node);
    sleep(afterMillis);
    s.away(s.node.number, ALL, "killed");
    s.node.start();
  }

  static void freeze(Scene s, int millis, boolean withActive) throws Exception {
    Scene.freeze(s.node);
    long from = now();
    if (withActive) {
      s.pause(0, 3000);
      kill(s.active);
    }
    sleep(millis);
    if (!withActive) {
      note("silent", s.node.number, from, now());
    }
    thaw(s.node);
    Network.heal();
    s.away(s.node.number, ALL, "paused");
  }

  private static void cut(Scene s, Network network, int millis, boolean withActive)
      throws Exception {
    network.apply();
    long from = now();
    if (withActive) {
      s.pause(0, 1500);
      kill(s.active);
    }
    sleep(millis);
    refuse(s.node.number, ALL, from);
    if (!withActive) {
      note("silent", s.node.number, from, now());
    }
    Network.heal();
    s.away(s.node.number, ALL, "cut");
  }
}
