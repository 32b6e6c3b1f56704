package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Stores {
  Object item;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Stores> carts = new ArrayList<>();
          for (int i = 0; i < 12; i++) {
            carts.add(root(args[0] + i, Stores::new));
          }
          if (args[1].equals("make")) {
            return;
          }
          CountDownLatch inside = new CountDownLatch(carts.size()), go = new CountDownLatch(1);
          List<Future<?>> calls = new ArrayList<>();
          for (Stores cart : carts) {
            calls.add(
                start(
                    () -> {
                      synchronized (cart) {
                        inside.countDown();
                        go.await();
                        cart.item = args[0].equals("objects") ? new Stores() : "text";
                      }
                      return "saved";
                    }));
          }
          inside.await();
          say("ready");
          await(args[0]);
          long start = System.nanoTime();
          go.countDown();
          int threw = 0;
          for (Future<?> call : calls) {
            threw += outcome(60, call) instanceof HeapException ? 1 : 0;
          }
          long seconds = (System.nanoTime() - start) / 1_000_000_000;
          say(threw + " of " + calls.size() + " threw, the last after " + seconds + " s");
          expect(
              "every store of " + args[0] + " throws within 15 s",
              threw == calls.size() && seconds < 15);
        });
  }
}
