package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.kill;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Moves most of a stripe's partitions to another under load. They then move back, since the judge
 * takes each cell to lie where it was placed.
 */
final class MoveFaults {
  private static final int PARTITIONS = 1024;

  private enum Victim {
    NONE,
    SOURCE,
    TARGET
  }

  static void addAll() {
    add(
        "move",
        s -> {
          thereAndBack(s, Victim.NONE);
          note("gentle", s.start, now());
        });
    add("move-and-kill-source", s -> thereAndBack(s, Victim.SOURCE));
    add("move-and-kill-target", s -> thereAndBack(s, Victim.TARGET));
  }

  private static void thereAndBack(Scene s, Victim victim) throws Exception {
    int target = (s.stripe + 1 + s.random.nextInt(Cluster.stripes - 1)) % Cluster.stripes;
    Server receiver = Cluster.byRole(target).get(0);
    String most = partitionsOf(s.stripe, each -> s.random.nextInt(5) > 0);
    Future<Boolean> there = Shell.inBackground(() -> move(most, target));
    if (victim != Victim.NONE) {
      killInMove(s, there, receiver, victim == Victim.SOURCE ? s.active : receiver);
    }
    there.get();
    moveHome(s.stripe);
  }

  /** Kills the victim once a command that has just begun has brought the receiver many objects. */
  static void killInMove(Scene s, Future<?> command, Server receiver, Server victim)
      throws Exception {
    long objects = receiver.metric("objects");
    within(30, () -> command.isDone() || receiver.metric("objects") > objects + objects / 4);
    s.pause(0, 500);
    note("killed-in-move", !command.isDone());
    kill(victim);
    sleep(2000);
    Cluster.startAll();
  }

  /** Gives a stripe the partitions that it began with. */
  static void moveHome(int stripe) throws Exception {
    String all = partitionsOf(stripe, each -> true);
    if (!move(all, stripe)) {
      move(all, stripe);
    }
  }

  /** A stripe's first partition cannot move. */
  private static String partitionsOf(int stripe, IntPredicate chosen) {
    return IntStream.range(Cluster.stripes, PARTITIONS)
        .filter(each -> each % Cluster.stripes == stripe && chosen.test(each))
        .mapToObj(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static boolean move(String partitions, int stripe) throws Exception {
    return Cluster.expect("moved", "move", "--partitions", partitions, "--to", stripe);
  }
}
