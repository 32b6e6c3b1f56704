package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.concurrent.locks.LockSupport;

/** The program that {@code run} starts. */
public class Litter {
  static class Page {
    final String text = "x".repeat(50_000);
  }

  Page page;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (!args[0].equals("work")) {
            root("settings", Litter::new);
            say("joined");
            return;
          }
          Litter site = root("site", Litter::new);
          say("ready");
          long start = System.nanoTime(), end = after(105);
          String outcome = "all saved";
          try {
            for (long next = start; next < end; ) { // 1 MB a second.
              LockSupport.parkNanos((next += 50_000_000) - System.nanoTime());
              synchronized (site) {
                site.page = new Page();
              }
            }
          } catch (HeapException e) {
            outcome = "After " + (System.nanoTime() - start) / 1_000_000_000 + " s: " + e;
          }
          say(outcome);
          expect("a node that keeps 50 KB is never refused", outcome.equals("all saved"));
        });
  }
}
