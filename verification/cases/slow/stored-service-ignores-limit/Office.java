package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import java.time.Duration;
import java.util.List;

/** One node stays in a stored office for good, and another asks for it with a time limit. */
public class Office {
  int sold;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Office own = new Office();
          if (args[0].equals("service")) {
            Heap.shareMonitors("office", own);
          }
          Office office = root(args[0], () -> own);
          if (args[1].equals("stay")) {
            office.stay();
          }
          Object answer =
              outcome(
                  15,
                  () ->
                      Heap.connect()
                          .atomically(
                              List.of(office), Duration.ofMillis(300), () -> ++office.sold));
          say("answer: " + answer);
          expect(
              "a limit of 300 ms ends the call within 15 s", answer instanceof LockBusyException);
        });
  }

  synchronized void stay() throws InterruptedException {
    sold++;
    say("inside");
    Thread.sleep(Long.MAX_VALUE);
  }
}
