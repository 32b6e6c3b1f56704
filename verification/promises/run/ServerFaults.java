package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.freeze;
import static promises.run.Scene.kill;
import static promises.run.Scene.thaw;
import static promises.run.Scene.wipe;
import static promises.run.Shell.holds;
import static promises.run.Shell.must;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Faults of servers and their disks. At most one disk is bad at a time. */
final class ServerFaults {
  static void addAll() {
    add(
        "kill-active",
        s -> {
          kill(s.active);
          sleep(2500);
        });
    add(
        "kill-mirror",
        s -> {
          kill(s.mirror);
          sleep(1000);
        });
    add(
        "stop-active",
        s -> {
          stop(s.active);
          sleep(1000);
        });
    add(
        "freeze-active",
        s -> {
          freeze(s.active);
          s.pause(500, 5000);
          thaw(s.active);
        });
    add(
        "freeze-mirror",
        s -> {
          freeze(s.mirror);
          s.pause(500, 3000);
          thaw(s.mirror);
        });
    add(
        "wipe-active",
        s -> {
          wipe(s.active);
          sleep(1000);
        });
    add("wipe-mirror", s -> wipe(s.mirror));
    add("roll-back-active", s -> rollBack(s, List.of(s.active)));
    add(
        "kill-all",
        s -> {
          rollBack(s, Cluster.servers);
          Cluster.startAll();
          Cluster.settle();
          s.away(ALL, ALL, "down");
        });
    add("two-failovers", ServerFaults::twoFailovers);
    add("many-failovers", ServerFaults::manyFailovers);
    add("lagging-mirror", ServerFaults::laggingMirror);
    add("full-store", ServerFaults::fullStore);
  }

  static void stop(Server server) throws Exception {
    long start = now();
    server.ended = true;
    server.process.destroy();
    holds(
        "stops",
        server.process.waitFor(5500, TimeUnit.MILLISECONDS),
        start,
        server + " outlasted SIGTERM");
    kill(server);
  }

  /** Kills these servers. The active comes back on an old copy of its disk. */
  private static void rollBack(Scene s, List<Server> victims) throws Exception {
    copyDisk(s.active);
    sleep(2500);
    kill(victims.toArray(Party[]::new));
    putBackDisk(s.active);
  }

  static void copyDisk(Server server) throws Exception {
    freeze(server);
    must("cp", "-a", server.disk(), "old-disk");
    thaw(server);
  }

  static void putBackDisk(Server server) throws Exception {
    wipe(server);
    must("mv", "old-disk", server.disk());
  }

  /** The successor is killed as soon as the old active is back. */
  private static void twoFailovers(Scene s) throws Exception {
    freeze(s.active);
    s.pause(1200, 1700);
    Server successor = s.other.is("active") ? s.other : s.mirror;
    thaw(s.active);
    s.pause(0, 300);
    kill(successor);
    sleep(2500);
  }

  /** Each active is frozen as soon as it has the role, until another has it. */
  private static void manyFailovers(Scene s) throws Exception {
    Server active = s.active;
    for (int round = 0; round < 3; round++) {
      Server frozen = active;
      List<Server> rest = s.servers.stream().filter(each -> each != frozen).toList();
      freeze(frozen);
      within(5, () -> rest.stream().anyMatch(each -> each.is("active")));
      active = rest.get(rest.get(0).is("active") ? 0 : 1);
      thaw(frozen);
      s.pause(100, 500);
    }
  }

  /**
   * The only mirror that has the latest batches must be the one that survives the active's disk.
   */
  private static void laggingMirror(Scene s) throws Exception {
    new Network().cut(List.of(s.mirror), s.servers).apply();
    sleep(2000);
    wipe(s.active);
    Network.heal();
    sleep(2500);
  }

  private static void fullStore(Scene s) throws Exception {
    long before = Cluster.most("store_bytes"), full = (Cluster.capacityMegabytes() - 2) << 20;
    Node hog = Node.begin("hog", "hog", Cluster.layout(), "");
    within(90, () -> !hog.isAlive() || Cluster.most("store_bytes") > full);
    sleep(1500);
    kill(s.active);
    sleep(1000);
    Cluster.startAll();
    if (!hog.succeeds()) {
      throw new IOException("the node that fills the store did not end");
    }
    long removed = now();
    holds(
        "freed",
        within(90, () -> Cluster.most("store_bytes") < before + (16 << 20)),
        removed,
        "a full store stayed full");
    note("full", s.start, now());
  }
}
