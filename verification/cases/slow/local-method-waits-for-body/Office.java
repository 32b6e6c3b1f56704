package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** A service with a local counter, and a method that reads a shared setting. */
public class Office {
  static class Prices {
    int fare = 10;
  }

  static class Account {
    int balance;
  }

  static class Show {
    int sold;
  }

  final Prices prices;
  int calls;

  Office(Prices prices) {
    this.prices = prices;
  }

  synchronized void count() {
    calls++;
  }

  synchronized int fare() {
    return prices.fare;
  }

  public static void main(String[] args) {
    Kit.main(() -> run(args[0]));
  }

  static void run(String how) throws Exception {
    Office office = new Office(root(how + " prices", Prices::new));
    Heap.shareMonitors(how, office);
    Account account = root(how + " account", Account::new);
    Show show = root(how + " show", Show::new);
    CountDownLatch asked = new CountDownLatch(1);
    Runnable payment =
        () -> {
          account.balance -= office.fare();
          asked.countDown();
          pause(1000);
          synchronized (show) {
            show.sold++;
          }
        };
    Future<?> paying =
        Kit.start(
            () -> {
              if (how.equals("body")) {
                Heap.connect().atomically(List.of(account), payment);
              } else {
                synchronized (account) {
                  payment.run();
                }
              }
              return "paid";
            });
    asked.await();
    Future<?> selling =
        Kit.start(
            () -> {
              synchronized (show) {
                show.sold++;
                office.count();
              }
              return "sold";
            });
    Object sale = outcome(20, selling);
    Object pay = outcome(5, paying);
    say("sale: " + sale + ", payment: " + pay);
    expect("both end", sale.equals("sold") && pay.equals("paid"));
  }

  static void pause(int millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
