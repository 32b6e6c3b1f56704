package check;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Two nodes add jobs. Only a third uses the class Worker, whose initializer signs its node up. */
public final class Jobs {
  static String name;

  final Map<String, Boolean> workers = new ConcurrentHashMap<>();
  long waiting;

  synchronized void add() {
    waiting++;
  }

  static final class Worker {
    static {
      Kit.root(name, Jobs::new).workers.put(System.getProperty("oneheap.node.name"), true);
    }

    static void take(Jobs jobs) {
      synchronized (jobs) {
        jobs.waiting--;
      }
    }
  }

  public static void main(String[] arguments) {
    name = arguments[1];
    Kit.main(
        () -> {
          Jobs jobs = Kit.root(name, Jobs::new);
          for (int job = 0; arguments[0].equals("add"); job++) {
            jobs.add();
            if (job == 50) {
              Kit.say("adding");
            }
            Thread.sleep(2);
          }
          for (int job = 0; job < 20; job++) {
            Worker.take(jobs);
          }
          Set<String> workers = new TreeSet<>(jobs.workers.keySet());
          Kit.say("signed up: " + workers);
          Kit.expect(
              "only the node that uses the class has initialized it",
              workers.equals(Set.of("worker")));
        });
  }
}
