package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.freeze;
import static promises.run.Scene.kill;
import static promises.run.Scene.refuse;
import static promises.run.Scene.thaw;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Outages of a whole stripe, and faults that need several stripes. */
final class StripeFaults {
  /** Longer than a lease and the timeout together. */
  private static final int OUTAGE = 14_000;

  static void addOutages() {
    add("stripe-down", s -> outage(s, false, false));
    add("stripe-frozen", s -> outage(s, true, false));
    add("stripe-down-under-paused-node", s -> outage(s, false, true));
  }

  static void addAll() {
    add(
        "kill-every-active",
        s -> {
          List<Server> actives = new ArrayList<>();
          for (int stripe = 0; stripe < Cluster.stripes; stripe++) {
            actives.add(Cluster.byRole(stripe).get(0));
          }
          kill(actives.toArray(Party[]::new));
          sleep(2500);
        });
    add("stripe-frozen-and-failover", StripeFaults::outageAndFailover);
    add(
        "node-cut-from-stripe",
        s -> cutOff(s, OUTAGE, (node, stripe) -> node == s.node && stripe == s.stripe));
    add(
        "node-cut-from-stripe-briefly",
        s ->
            cutOff(
                s,
                2000 + s.random.nextInt(3000),
                (node, stripe) -> node == s.node && stripe == s.stripe));
    add(
        "crossed-cuts",
        s -> // Each node loses one of two stripes.
        cutOff(
                s,
                9000,
                (node, stripe) ->
                    stripe == (s.stripe + (node.slot + s.node.slot) % 2) % Cluster.stripes));
    add(
        "split-heap",
        s -> // One node has one stripe to itself and no other, so none carries news across.
        cutOff(s, 9000, (node, stripe) -> (node == s.node) != (stripe == s.stripe)));
    add("stripes-apart", s -> apart(s, false));
    add("stripes-apart-and-kill-node", s -> apart(s, true));
  }

  /** Two of the stripe's servers go, or all three. The active is the survivor one time in four. */
  private static Party[] victims(Scene s) {
    return switch (s.random.nextInt(4)) {
      case 0 -> new Party[] {s.mirror, s.other};
      case 1 -> new Party[] {s.active, s.mirror, s.other};
      default -> new Party[] {s.active, s.mirror};
    };
  }

  private static void outage(Scene s, boolean frozen, boolean pausedNode) throws Exception {
    Party[] victims = victims(s);
    if (pausedNode) {
      freeze(s.node);
      sleep(5000);
    }
    if (frozen) {
      freeze(victims);
    } else {
      kill(victims);
    }
    sleep(50);
    long from = now();
    if (pausedNode) {
      sleep(4000);
      thaw(s.node);
      s.away(s.node.number, ALL, "paused");
    }
    sleep(pausedNode ? 2000 : OUTAGE);
    refuse(ALL, s.stripe, from);
    if (frozen) {
      thaw(victims);
    } else {
      Cluster.startAll();
    }
    Cluster.settle();
    s.away(ALL, s.stripe, "down");
  }

  /** While one stripe is out, nodes must reconnect to another, whose active is killed. */
  private static void outageAndFailover(Scene s) throws Exception {
    Server next = Cluster.byRole((s.stripe + 1) % Cluster.stripes).get(0);
    freeze(s.active, s.mirror);
    sleep(50);
    long from = now();
    sleep(1500);
    kill(next);
    sleep(OUTAGE - 1500);
    refuse(ALL, s.stripe, from);
    thaw(s.active, s.mirror);
    Cluster.startAll();
    Cluster.settle();
    s.away(ALL, s.stripe, "down");
  }

  private static void cutOff(Scene s, int millis, BiPredicate<Node, Integer> isCut)
      throws Exception {
    record Link(Node node, int stripe) {}
    List<Link> links = new ArrayList<>();
    for (Node node : Node.all) {
      for (int stripe = 0; stripe < Cluster.stripes; stripe++) {
        if (isCut.test(node, stripe)) {
          links.add(new Link(node, stripe));
        }
      }
    }
    Network network = new Network();
    for (Link link : links) {
      network.cut(List.of(link.node), Cluster.stripe(link.stripe));
    }
    network.apply();
    long from = now();
    sleep(millis);
    for (Link link : links) {
      refuse(link.node.number, link.stripe, from);
    }
    Network.heal();
    for (Link link : links) {
      s.away(link.node.number, link.stripe, "cut");
    }
  }

  /** No stripe hears another. Every node still reaches them all. */
  private static void apart(Scene s, boolean killNode) throws Exception {
    Network network = new Network();
    for (int i = 0; i < Cluster.stripes; i++) {
      network.cutOneWay(Cluster.stripe(i), Cluster.outside(i));
    }
    network.apply();
    sleep(1000);
    if (killNode) {
      NodeFaults.withhold(s);
      kill(s.node);
    }
    sleep(killNode ? 11_000 : 5000);
    Network.heal();
    note("apart", s.start, now());
    if (killNode) {
      NodeFaults.restart(s, 0);
    }
  }
}
