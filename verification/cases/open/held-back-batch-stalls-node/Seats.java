package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Seats {
  int sold, cleaned;

  /** These lie on the same stripe as this object. */
  Seats cleaners, unrelated;

  synchronized int sell() {
    return ++sold;
  }

  static Seats make() {
    Seats seats = new Seats();
    seats.cleaners = new Seats();
    seats.unrelated = new Seats();
    return seats;
  }

  static void kill(String signal, String pid) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid).start().waitFor();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("span")) {
            span(args[1], args[2]);
          } else {
            stand(args[1], root(args[2], Seats::make));
          }
        });
  }

  static void span(String run, String farServer) throws Exception {
    Map<String, Seats> all = new TreeMap<>();
    for (int i = 0; i < 10; i++) {
      all.put(run + i, root(run + i, Seats::make));
    }
    Map<String, Future<?>> probes = new TreeMap<>();
    kill("STOP", farServer); // Only the objects of the healthy stripe can be saved meanwhile.
    all.forEach((name, seats) -> probes.put(name, start(seats::sell)));
    Thread.sleep(1500);
    String nearName = null, farName = null;
    for (String name : probes.keySet()) {
      if (probes.get(name).isDone()) {
        nearName = name;
      } else {
        farName = name;
      }
    }
    kill("CONT", farServer);
    for (Future<?> probe : probes.values()) {
      probe.get();
    }
    Seats near = all.get(nearName), far = all.get(farName);
    synchronized (near) {
      near.sold++;
      far.cleaned++;
      say("near " + nearName);
      await(run + "-span");
      say("publishing");
    }
  }

  static void stand(String run, Seats near) throws Exception {
    Seats cleaners = near.cleaners, unrelated = near.unrelated;
    unrelated.sell();
    start(
        () -> {
          synchronized (cleaners) {
            (run.equals("together") ? near : cleaners).cleaned++;
            say("writing");
            return await(run + "-leave");
          }
        });
    await(run + "-leave");
    Thread.sleep(300);
    Object got = outcome(20, unrelated::sell);
    say("the unrelated sale gave " + got);
    expect("a call that needs only the healthy stripe is saved (" + run + ")", got.equals(2));
  }
}
