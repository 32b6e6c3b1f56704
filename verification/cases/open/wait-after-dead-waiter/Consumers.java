package check;

import static check.Kit.await;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The program that {@code run} starts. */
public class Consumers {
  int count;

  /** Waits on a monitor, works on a large structure, drops it, and exits. */
  static void old(Consumers monitor) throws Exception {
    start(
        () -> {
          synchronized (monitor) {
            while (true) {
              monitor.wait();
            }
          }
        });
    Thread.sleep(2000);
    List<Object> held = new ArrayList<>();
    for (int part = 0; part < 40; part++) {
      held.add(
          root(
              "part " + part,
              () -> {
                Consumers[] objects = new Consumers[10_000];
                Arrays.setAll(objects, i -> new Consumers());
                return objects;
              }));
    }
    for (int part = 0; part < 40; part++) {
      Heap.connect().removeRoot("part " + part);
    }
    say(held.size() + " parts were dropped.");
    System.exit(0);
  }

  static Object waitOn(Consumers monitor) throws Exception {
    return outcome(
        20,
        () -> {
          synchronized (monitor) {
            monitor.count++;
            monitor.wait(10);
          }
          return "returned";
        });
  }

  /**
   * Keeps the stripe busy. When it is told to, it waits on a monitor that nobody has used, and on
   * the same one.
   */
  static void next(Consumers monitor) throws Exception {
    Consumers traffic = root("traffic", Consumers::new);
    Consumers unused = root("unused", Consumers::new);
    waitOn(traffic);
    for (int i = 0; i < 4; i++) {
      start(
          () -> {
            while (true) {
              synchronized (traffic) {
                traffic.count++;
              }
            }
          });
    }
    say("ready");
    await("wait");
    say("unused " + waitOn(unused));
    say("same " + waitOn(monitor));
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Consumers monitor = root("monitor", Consumers::new);
          if (args[0].equals("old")) {
            old(monitor);
          } else {
            next(monitor);
          }
        });
  }
}
