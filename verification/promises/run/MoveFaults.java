package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.kill;
import static promises.run.Shell.holds;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.util.concurrent.FutureTask;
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
    // A stripe's first partition cannot move.
    String partitions =
        IntStream.range(Cluster.stripes, PARTITIONS)
            .filter(each -> each % Cluster.stripes == s.stripe && s.random.nextInt(5) > 0)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(","));
    long objects = receiver.metric("objects");
    FutureTask<Boolean> there = new FutureTask<>(() -> move(partitions, target));
    new Thread(there).start();
    if (victim != Victim.NONE) {
      within(30, () -> there.isDone() || receiver.metric("objects") > objects + objects / 4);
      s.pause(0, 500);
      note("killed-in-move", !there.isDone());
      kill(victim == Victim.SOURCE ? s.active : receiver);
      sleep(2000);
      Cluster.startAll();
    }
    there.get();
    if (!move(partitions, s.stripe)) {
      move(partitions, s.stripe);
    }
  }

  private static boolean move(String partitions, int stripe) throws Exception {
    long start = now();
    Shell.Result result = Cluster.command("move", "--partitions", partitions, "--to", stripe);
    String lastLine = result.output().lines().reduce("", (earlier, later) -> later);
    holds("moved", result.ok(), start, "the move to stripe " + stripe + " failed: " + lastLine);
    return result.ok();
  }
}
