package check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A block counts a hit and wants a monitor, whose holder sees the hit and reads the block's field.
 * Each would wait for the other, so the read must throw, and the block then end.
 */
public class Workers {
  static class Order {
    int paid;
  }

  static class FirstWorker extends Thread {
    FirstWorker(Runnable work) {
      super(work);
    }

    @Override
    public long getId() {
      return 0;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof FirstWorker;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("equal")) {
            takeTurns();
          } else {
            meet(args[0]);
          }
        });
  }

  /** Threads that are equal wait for one lock, and each must be woken. */
  private static void takeTurns() throws InterruptedException {
    Order order = Kit.root("turns", Order::new);
    List<FutureTask<Object>> payments = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      payments.add(new FutureTask<>(() -> pay(order), true));
      new FirstWorker(payments.get(i)).start();
    }
    for (FutureTask<Object> payment : payments) {
      Object outcome = Kit.outcome(10, payment);
      Kit.expect("an equal thread ends: " + outcome, outcome.equals(true));
    }
  }

  private static void pay(Order order) {
    for (int i = 0; i < 50; i++) {
      synchronized (order) {
        order.paid++;
      }
    }
  }

  private static void meet(String kind) throws InterruptedException {
    Order order = Kit.root(kind, Order::new);
    Object log = new Object();
    AtomicInteger hits = new AtomicInteger();
    FutureTask<Object> write =
        new FutureTask<>(
            () -> {
              synchronized (order) {
                order.paid = 1;
                hits.incrementAndGet();
                synchronized (log) {
                  return true;
                }
              }
            });
    Thread writer = kind.equals("numbered") ? new FirstWorker(write) : new Thread(write);
    Object read =
        Kit.outcome(
            20,
            () -> {
              synchronized (log) {
                writer.start();
                while (hits.get() == 0 || writer.getState() != Thread.State.BLOCKED) {
                  Thread.sleep(1);
                }
                return order.paid;
              }
            });
    Kit.expect("the read is refused: " + read, read.toString().contains("signalled from inside"));
    Kit.expect("the block is saved", Kit.outcome(10, write).equals(true) && order.paid == 1);
  }
}
