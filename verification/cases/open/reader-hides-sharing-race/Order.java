package check;

import static check.Kit.HUNG;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.nio.file.Files;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/** The program that {@code run} starts. */
public class Order {
  static class Catalogue {
    final Pattern filter = Pattern.compile(".*");
  }

  final Catalogue catalogue = new Catalogue();
  long paid;

  static Runnable meanwhile;
  static Object payment;

  static void registerPattern() {
    Heap.connect()
        .registerValue(
            Pattern.class,
            pattern -> {
              Runnable once = meanwhile;
              meanwhile = null;
              if (once != null) {
                once.run();
              }
              return pattern.pattern();
            },
            Pattern::compile);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String round = args[0];
          registerPattern();
          Order[] home = root(round, () -> new Order[1]);
          if (args[1].equals("read")) {
            if (Files.exists(file(round + ".told"))) {
              return;
            }
            say("the next JVM reads " + home[0].paid);
            expect(
                "a payment is kept if neither its thread nor the sharer was told",
                home[0].paid == 100);
            return;
          }

          Order order = new Order();
          CountDownLatch inside = new CountDownLatch(1);
          CountDownLatch done = new CountDownLatch(1);
          Future<?> reader =
              start(
                  () -> {
                    synchronized (round.equals("reader") ? order.catalogue : new Object()) {
                      inside.countDown();
                      done.await();
                    }
                    return true;
                  });
          inside.await();
          meanwhile =
              () -> {
                try {
                  payment =
                      outcome(
                          10,
                          () -> {
                            synchronized (order) {
                              return order.paid += 100;
                            }
                          });
                } catch (InterruptedException e) {
                  throw new AssertionError(e);
                }
              };
          Future<?> store =
              start(
                  () -> {
                    synchronized (home) {
                      home[0] = order;
                    }
                    return true;
                  });
          outcome(8, store); // It may rightly wait for the reader.
          done.countDown();
          Object stored = outcome(10, store);
          say("the store: " + stored);
          say("the payment: " + payment);
          say("the reader: " + outcome(10, reader));
          if (payment == null || payment == HUNG || stored == HUNG) {
            say("BROKEN: the threads did not overlap and end");
          }
          if (stored instanceof Throwable || payment instanceof Throwable) {
            Files.createFile(file(round + ".told"));
          }
        });
  }
}
