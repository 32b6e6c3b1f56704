package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.freeze;
import static promises.run.Scene.thaw;
import static promises.run.Shell.sleep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults of the links within one stripe, and between it and the nodes. */
final class LinkFaults {
  static void addAll() {
    add("cut-active", s -> new Network().cut(List.of(s.active), s.mirrors()).hold(4500));
    add("deaf-active", s -> new Network().cutOneWay(s.mirrors(), List.of(s.active)).hold(4500));
    add("mute-active", s -> new Network().cutOneWay(List.of(s.active), s.mirrors()).hold(4500));
    add("cut-mirror", s -> new Network().cut(List.of(s.mirror), List.of(s.active)).hold(3000));
    add(
        "isolate-active",
        s ->
            new Network()
                .cut(List.of(s.active), Cluster.servers)
                .cut(List.of(s.active), Node.all)
                .hold(4500));
    add(
        "active-loses-nodes",
        s -> {
          new Network().cut(List.of(s.active), Node.all).hold(4500);
          s.away(ALL, s.stripe, "cut");
        });
    add("deposed-active", s -> depose(s, false));
    add("deposed-frozen-active", s -> depose(s, true));
    add("resets", LinkFaults::resets);
    add("missed-changes-and-failover", s -> missChanges(s, 2, true));
    add("missed-changes-and-reset", s -> missChanges(s, 6, false));
    add("lagging-links", LinkFaults::laggingLinks);
    add(
        "loss-among-servers",
        s -> new Network().lose(5, Cluster.servers, Cluster.servers).hold(4000));
    add(
        "loss-to-nodes",
        s -> {
          new Network().lose(8, Cluster.servers, Node.all).hold(5000);
          s.away(ALL, ALL, "loss");
        });
  }

  /**
   * The active loses its mirrors. Some nodes reach only it, while the others move to its successor.
   */
  private static void depose(Scene first, boolean frozen) throws Exception {
    for (int millis : new int[] {1500, 2200, 5000}) {
      Scene s = new Scene(first.random, first.stripe);
      List<Node> loyal = new ArrayList<>(Node.writers());
      Collections.shuffle(loyal, s.random);
      loyal.subList(1 + s.random.nextInt(2), loyal.size()).clear();
      List<Node> moved = Node.all.stream().filter(node -> !loyal.contains(node)).toList();
      Network network = new Network().cut(List.of(s.active), s.mirrors()).cut(loyal, s.mirrors());
      if (s.random.nextBoolean()) {
        network.cut(moved, List.of(s.active));
      }
      if (s.random.nextBoolean()) {
        network.cut(Cluster.outside(s.stripe), List.of(s.active));
      }
      network.apply();
      if (frozen) { // Its own pause counts towards none of its timeouts, so it yields late.
        freeze(s.active);
        sleep(900);
        thaw(s.active);
      }
      sleep(millis);
      Network.heal();
      for (Node node : loyal) {
        s.away(node.number, s.stripe, "cut");
      }
      Cluster.settle();
      sleep(1500);
    }
  }

  /**
   * A node with a large cache loses its connection, and with it the last invalidations. It keeps
   * its lease, so nothing excuses an exception.
   */
  private static void missChanges(Scene first, int times, boolean failover) throws Exception {
    for (int i = 0; i < times; i++) {
      Scene s = new Scene(first.random, first.stripe, Node.writers().subList(0, 2));
      List<Party> node = List.of(s.node), active = List.of(s.active);
      new Network().on(active, node, "tcp flags & rst == 0 drop").apply();
      s.pause(100, 500);
      if (failover) {
        Scene.kill(s.active);
      }
      new Network().on(node, active, "reject with tcp reset").hold(50);
      Cluster.startAll();
      Cluster.settle();
      sleep(1000);
    }
  }

  private static void resets(Scene s) throws Exception {
    for (int i = 0; i < 8; i++) {
      List<? extends Party> senders = i % 4 == 3 ? Cluster.servers : Node.all;
      new Network().on(senders, List.of(s.active), "reject with tcp reset").hold(20);
      s.pause(150, 500);
    }
  }

  /**
   * One stripe's messages reach the nodes late, again and again, while the other stripes' do not.
   */
  private static void laggingLinks(Scene s) throws Exception {
    for (int i = 0; i < 8; i++) {
      List<Node> behind = List.of(s.node, Node.all.get(s.random.nextInt(Node.WRITERS)));
      new Network()
          .cutOneWay(
              Cluster.stripe(s.random.nextInt(Cluster.stripes)),
              behind.stream().distinct().toList())
          .hold(30 + s.random.nextInt(250));
      sleep(700);
    }
  }
}
