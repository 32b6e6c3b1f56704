package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import io.oneheap.HeapSetupException;

/** The program that {@code run} starts. */
public class Churn {
  Object latest;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Churn box;
          try {
            box = root("box", Churn::new);
          } catch (HeapSetupException e) {
            expect(
                "a refusal names the module: " + e.getMessage(),
                e.getMessage().contains("management"));
            return;
          }
          int saved = 0;
          Object outcome = "no exception";
          try {
            for (long end = after(20); System.nanoTime() - end < 0; saved++) {
              Churn next = new Churn();
              next.latest = "x".repeat(20_000);
              synchronized (box) {
                box.latest = next;
              }
              Thread.sleep(2);
            }
          } catch (HeapException e) {
            outcome = e;
          }
          say(saved + " saved, and then " + outcome);
          expect("a node that has joined goes on working", outcome instanceof String);
          System.exit(0); // A node that only halts would hold up the next cycle for its grace.
        });
  }
}
