package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.kill;
import static promises.run.Shell.holds;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.io.IOException;
import java.util.List;

/**
 * One disk is damaged at a time. Its server must come back by itself, and is then made the active,
 * so that the load reads what it holds.
 */
final class DiskFaults {
  private interface Damage {
    void strike(Disk disk) throws Exception;
  }

  private static final List<Damage> OF_LOGS =
      List.of(Disk::flipRecentLog, Disk::flipAllOverLog, Disk::truncateLog, Disk::loseLog);

  static void addAll() {
    add("flipped-log-end", s -> oneOfTwoCopies(s, Disk::flipRecentLog));
    add("flipped-log", s -> oneOfTwoCopies(s, Disk::flipAllOverLog));
    add("flipped-identity", s -> oneOfTwoCopies(s, Disk::flipIdentity));
    add("flipped-snapshot", s -> oneOfTwoCopies(withSnapshots(s), Disk::flipSnapshot));
    add("truncated-log", s -> oneOfTwoCopies(s, Disk::truncateLog));
    add("lost-log", s -> oneOfTwoCopies(s, Disk::loseLog));
    add("lost-snapshot", s -> oneOfTwoCopies(withSnapshots(s), Disk::loseSnapshots));
    add("empty-directory", s -> oneOfTwoCopies(s, Disk::empty));
    add(
        "old-directory",
        s -> {
          ServerFaults.copyDisk(s.mirror);
          oneOfTwoCopies(s, s.mirror, disk -> ServerFaults.putBackDisk(s.mirror));
        });
    add("damaged-active", s -> whileOthersServe(s, s.active));
    add("damaged-mirror", s -> whileOthersServe(s, s.mirror));
    add("log-deleted-under-server", DiskFaults::deleteUnderServer);
    add("log-flipped-under-active", DiskFaults::flipUnderActive);
  }

  private static Server victim(Scene s) {
    return s.random.nextBoolean() ? s.active : s.mirror;
  }

  /** Writes enough for each of the stripe's servers to take a snapshot, if one of them has none. */
  private static Scene withSnapshots(Scene s) throws Exception {
    if (!haveSnapshots(s.servers)) {
      Node churn = Node.begin("churn", "churn", Cluster.layout(), "" + s.stripe);
      if (!within(180, () -> haveSnapshots(s.servers))) {
        throw new IOException("stripe " + s.stripe + " took no snapshots");
      }
      churn.process.destroy();
      churn.end();
    }
    Cluster.settle();
    return new Scene(s.random, s.stripe);
  }

  private static boolean haveSnapshots(List<Server> servers) throws IOException {
    for (Server server : servers) {
      if (Disk.files(server, "snapshot").isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static void oneOfTwoCopies(Scene s, Damage damage) throws Exception {
    oneOfTwoCopies(s, victim(s), damage);
  }

  /** The third server lags. Both that have the latest batches die, and one of them is damaged. */
  private static void oneOfTwoCopies(Scene s, Server victim, Damage damage) throws Exception {
    new Network().cut(List.of(s.other), s.servers).apply();
    long from = now();
    sleep(700);
    Disk disk = new Disk(victim, s.random);
    long down = now();
    kill(s.active, s.mirror);
    note("two-copies", ALL, s.stripe, from, now());
    damage.strike(disk);
    Network.heal();
    Cluster.startAll();
    Cluster.settle();
    Scene.away(ALL, s.stripe, down, "down");
    promote(victim);
  }

  /** No call may fail for this. */
  private static void whileOthersServe(Scene s, Server victim) throws Exception {
    Disk disk = new Disk(victim, s.random);
    kill(victim);
    OF_LOGS.get(s.random.nextInt(OF_LOGS.size())).strike(disk);
    restartAndPromote(victim);
  }

  private static void deleteUnderServer(Scene s) throws Exception {
    Server victim = victim(s);
    new Disk(victim, s.random).loseAllLogs();
    long start = now();
    boolean told = within(10, () -> Cluster.command("status").output().contains("log-"));
    holds("damaged-disks", told, start, "the status names no lost file of " + victim);
    sleep(2500);
    restartAndPromote(victim);
  }

  /** A lagging mirror then needs the damaged part. Until a restart the damage may go unnoticed. */
  private static void flipUnderActive(Scene s) throws Exception {
    new Network().cut(List.of(s.other), s.servers).apply();
    sleep(1500);
    new Disk(s.active, s.random).flipRecentLog();
    Network.heal();
    long start = now();
    holds("damaged-disks", Cluster.settle(), start, s.other + " did not catch up");
    promote(s.other);
    restartAndPromote(s.active);
  }

  private static void restartAndPromote(Server victim) throws Exception {
    kill(victim);
    victim.start();
    Cluster.settle();
    promote(victim);
  }

  private static void promote(Server victim) throws Exception {
    long start = now();
    boolean serves = within(20, () -> victim.is("active") || OperatorFaults.switchTo(victim));
    holds("damaged-disks", serves, start, victim + " could not become the active");
    sleep(1000);
  }
}
