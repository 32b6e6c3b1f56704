package promises.run;

import static promises.run.Deck.add;
import static promises.run.Shell.inBackground;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Future;

/** Adds a stripe under load, fills it and removes it. Every partition then moves back home. */
final class ResizeFaults {
  /** When the new stripe's active is killed. */
  private enum Death {
    NEVER,
    FILLING,
    EMPTYING
  }

  static void addAll() {
    add("resize", ResizeFaults::resize);
    add("grow-and-kill-active", s -> growAndShrink(s, Death.FILLING));
    add("shrink-and-kill-active", s -> growAndShrink(s, Death.EMPTYING));
    add("follow-resize", s -> Follower.through(s, follower -> resize(s)));
  }

  private static void resize(Scene s) throws Exception {
    growAndShrink(s, Death.NEVER);
    note("gentle", s.start, now());
  }

  private static void growAndShrink(Scene s, Death death) throws Exception {
    List<Server> added = grow();
    moveData(s, added.get(0), death == Death.FILLING, "rebalance");
    moveData(
        s, s.active, death == Death.EMPTYING, "stripes", "remove", "--stripe", Cluster.stripes);
    for (Server server : added) {
      Scene.wipe(server);
    }
    Cluster.servers.removeAll(added);
    for (int stripe = 0; stripe < Cluster.stripes; stripe++) {
      MoveFaults.moveHome(stripe);
    }
  }

  private static List<Server> grow() throws Exception {
    List<Server> added = Cluster.addServers();
    Server first = added.get(0);
    Future<?> adding =
        begin("stripes", "add", "--machines", Cluster.addresses(added), "--dir", first.home());
    within(60, () -> adding.isDone() || Files.exists(first.disk().resolve("identity")));
    Cluster.startAll();
    adding.get();
    return added;
  }

  private static void moveData(Scene s, Server receiver, boolean kills, Object... command)
      throws Exception {
    Cluster.settle();
    Server active = Cluster.byRole(Cluster.stripes).get(0);
    Future<?> moving = begin(command);
    if (kills) {
      MoveFaults.killInMove(s, moving, receiver, active);
    }
    moving.get();
    sleep(2000);
  }

  /** The run cannot go on with a layout that it does not know, so a second failure ends it. */
  private static Future<?> begin(Object... command) {
    return inBackground(
        () -> {
          if (!Cluster.expect("resized", command) && !Cluster.expect("resized", command)) {
            throw new IOException(Shell.line(command) + " failed twice");
          }
          return null;
        });
  }
}
