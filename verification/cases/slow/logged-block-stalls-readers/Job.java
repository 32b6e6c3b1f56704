package check;

import static check.Kit.after;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

/** A job notes each step in one volatile field, while a thread watches another. */
public class Job {
  volatile int step;
  volatile boolean isCancelled;

  synchronized void work(int next, boolean logs) throws InterruptedException {
    step = next;
    if (logs) {
      System.out.println("step");
    }
    Thread.sleep(200);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Job job = root(args[0], Job::new);
          job.work(0, true);
          start(
              () -> {
                for (int next = 1; ; next++) {
                  job.work(next, args[0].equals("logs"));
                }
              });
          int reads = 0;
          for (long end = after(6); System.nanoTime() < end && !job.isCancelled; reads++) {
            Thread.sleep(1);
          }
          say("reads " + reads);
        });
  }
}
