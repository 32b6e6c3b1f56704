package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.lang.management.ManagementFactory;

/** Runs many short threads, each with a buffer of its own. */
public class Exports {
  int done;

  /** One job, with a buffer of its own. The program keeps nothing of it once it has ended. */
  static final class Job extends Thread {
    final byte[] buffer = new byte[250_000];
    final Exports shared;

    Job(Exports shared) {
      this.shared = shared;
    }

    @Override
    public void run() {
      synchronized (shared) {
        buffer[0] = (byte) shared.done++;
      }
    }
  }

  static long megabytes() throws InterruptedException {
    for (int i = 0; i < 2; i++) {
      Thread.sleep(700);
      System.gc();
    }
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }

  static void work(Exports shared, int jobs, boolean ownThreads) throws InterruptedException {
    for (int i = 0; i < jobs; i++) {
      Job job = new Job(shared);
      if (ownThreads) {
        job.start();
        job.join();
      } else {
        job.run();
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Exports shared = root(args[0], Exports::new);
          boolean ownThreads = args[0].equals("threads");
          long before = megabytes();
          work(shared, 500, ownThreads);
          long grown = megabytes() - before;
          say("500 ended jobs keep " + grown + " MB");
          expect("ended jobs keep under 20 MB", grown < 20);
          work(shared, 1500, ownThreads);
          say("finished");
        });
  }
}
