package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.kill;
import static promises.run.Shell.holds;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.util.List;
import java.util.concurrent.Future;

/** What operators do under load. */
final class OperatorFaults {
  static void addAll() {
    add(
        "switchover",
        s -> {
          for (Server next : List.of(s.mirror, s.other, s.active)) {
            switchTo(next);
          }
          note("gentle", s.start, now());
        });
    add(
        "switchover-and-kill",
        s -> {
          switchTo(s.mirror);
          kill(s.mirror);
          sleep(2000);
        });
    add("rolling-restart", OperatorFaults::rollingRestart);
    add(
        "evict",
        s -> {
          boolean done = Cluster.command("evict", "node" + s.node.number).ok();
          sleep(4000);
          note("evicted", s.node.number, s.start, now(), done);
          s.away(s.node.number, ALL, "evicted");
        });
    add("backup", s -> holds("backup", backUp(), s.start, "the command failed with no fault"));
    add(
        "backup-and-switchover",
        s -> {
          Future<Boolean> backup = Shell.inBackground(OperatorFaults::backUp);
          s.pause(0, 300);
          switchTo(s.mirror);
          backup.get();
        });
    add(
        "backup-with-half-delivered-batches",
        s -> {
          NodeFaults.withhold(s);
          backUp();
          Network.heal();
          s.away(s.node.number, s.stripe, "cut");
        });
  }

  static boolean switchTo(Server next) throws Exception {
    return Cluster.command("switchover", "--to", next.address()).ok();
  }

  private static boolean backUp() throws Exception {
    long start = now();
    boolean done = Cluster.command("backup", "backup" + start).ok();
    if (done) {
      Backups.addFile("backup" + start, start, now());
    }
    return done;
  }

  private static void rollingRestart(Scene s) throws Exception {
    for (Server server : List.of(s.mirror, s.other, s.active)) {
      if (!within(40, () -> server.page("/safe-to-stop") != null)) {
        break;
      }
      if (server.is("active")) {
        Cluster.command("switchover", "--stripe", s.stripe);
      }
      ServerFaults.stop(server);
      server.start();
    }
    note("gentle", s.start, now());
  }
}
