package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.freeze;
import static promises.run.Scene.thaw;
import static promises.run.Scene.wipe;
import static promises.run.Shell.holds;
import static promises.run.Shell.sleep;

import java.util.List;

/**
 * Faults that strike while no disk takes a write. Locks have then passed on with batches, and been
 * listed in records, that the servers hold only in memory.
 */
final class UnsavedFaults {
  static void addAll() {
    add("power-cut", s -> cutPower(s, Cluster.servers, ALL));
    add("power-cut-on-stripe", s -> cutPower(s, s.servers, s.stripe));
    add("power-cut-on-two", UnsavedFaults::cutPowerOnTwo);
    add(
        "power-cut-under-paused-node",
        s -> {
          SlowDisks disks = stick(s, s.servers);
          freeze(s.node);
          disks.endWith(s.servers);
          restart(s, s.stripe);
          thaw(s.node);
          s.away(s.node.number, ALL, "paused");
        });
    addSingle("unsaved-and-failovers", UnsavedFaults::failOverThrice);
    addSingle(
        "unsaved-and-wipe-active",
        s -> {
          stick(s, s.servers).endWith(List.of(s.active));
          wipe(s.active);
          sleep(1000);
        });
    addSingle(
        "unsaved-and-cut-active",
        s -> {
          SlowDisks disks = stick(s, s.servers);
          new Network().cut(List.of(s.active), s.mirrors()).apply();
          disks.endWith(List.of());
          sleep(4500);
        });
    addSingle("unsaved-and-paused-node", UnsavedFaults::failOverTwiceWithoutNode);
  }

  /** Adds a fault in which one machine fails at a time, so that no held batch may be lost. */
  private static void addSingle(String name, Deck.Fault fault) {
    add(
        name,
        s -> {
          long before = expiriesForLostBatches();
          fault.play(s);
          sleep(1000); // A node that was paused checks in.
          holds("held", expiriesForLostBatches() == before, s.start, name + " lost a held batch");
        });
  }

  private static long expiriesForLostBatches() {
    return Cluster.servers.stream().mapToLong(each -> each.timesLogged(Server.LOST_BATCH)).sum();
  }

  /**
   * Mostly the disks stop at once. If they are slow first, more nodes queue for locks, but a busy
   * stripe then passes few of those on early.
   */
  private static SlowDisks stick(Scene s, List<Server> servers) throws Exception {
    boolean slowFirst = s.random.nextInt(4) == 0;
    SlowDisks disks = new SlowDisks(servers, slowFirst ? 40 : 20_000);
    sleep(slowFirst ? 600 : 0);
    disks.stick();
    s.pause(100, 400);
    return disks;
  }

  private static void cutPower(Scene s, List<Server> servers, int stripe) throws Exception {
    stick(s, servers).endWith(servers);
    restart(s, stripe);
  }

  /** The third server runs on, but was cut off, so it lacks what the others held. */
  private static void cutPowerOnTwo(Scene s) throws Exception {
    new Network().cut(List.of(s.other), s.servers).apply();
    stick(s, s.servers).endWith(List.of(s.active, s.mirror));
    Network.heal();
    restart(s, s.stripe);
  }

  private static void restart(Scene s, int stripe) throws Exception {
    Cluster.startAll();
    Cluster.settle();
    s.away(ALL, stripe, "down");
  }

  /** Nothing excuses an exception here. */
  private static void failOverThrice(Scene first) throws Exception {
    for (int i = 0; i < 3; i++) {
      Scene s = new Scene(first.random, first.stripe);
      stick(s, s.servers).endWith(List.of(s.active));
      sleep(1000);
      Cluster.startAll();
      Cluster.settle();
      sleep(1500);
    }
  }

  /** Two new actives in a row grant locks while a node that has some is missing. */
  private static void failOverTwiceWithoutNode(Scene s) throws Exception {
    SlowDisks disks = stick(s, s.servers);
    freeze(s.node);
    disks.endWith(List.of(s.active));
    Cluster.startAll();
    Server successor = Cluster.byRole(s.stripe).get(0);
    Cluster.settle();
    Scene.kill(successor);
    s.pause(1000, 3000);
    thaw(s.node);
    s.away(s.node.number, ALL, "paused");
  }
}
