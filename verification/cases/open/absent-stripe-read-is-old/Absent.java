package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;

/** The program that {@code run} starts. */
public class Absent {
  static class Price {
    int amount = 10;

    synchronized void set(int next) {
      amount = next;
    }
  }

  int visits;

  synchronized void visit() {
    visits++;
  }

  int quote(Price price) {
    return visits < 0 ? 0 : price.amount;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String run = args[0];
          if (args[1].equals("second")) {
            Price price = Relay.placed(await(run + "-names"));
            price.set(11);
            Relay.signal(run + "-ready", "");
            await(run + "-go");
            for (int amount = 12; amount <= 20; amount++) {
              price.set(amount);
            }
            Relay.signal(run + "-saved", "");
            return;
          }
          Relay.open(Integer.parseInt(args[2]));
          String name = Relay.place(run + "price", true, Price::new);
          Price price = Relay.placed(name);
          Absent shop = Relay.placed(Relay.place(run + "shop", false, Absent::new));
          Relay.areOwn(false);
          Relay.signal(run + "-names", name);
          await(run + "-ready");
          Relay.areOwn(true);
          Thread.sleep(1000);
          shop.quote(price);
          Relay.hold(Integer.parseInt(args[3]));
          Relay.signal(run + "-go", "");
          await(run + "-saved");
          Thread.sleep(5000);
          if (run.equals("busy")) {
            start(
                () -> {
                  Thread.sleep(500);
                  shop.visit();
                  return null;
                });
          }
          try {
            int quoted = shop.quote(price);
            say("the price is 20, and the call read " + quoted);
            expect(
                "a call misses no change that was saved 5 s before it (" + run + ")", quoted == 20);
          } catch (HeapException e) {
            say("ok: the call threw " + e);
          }
        });
  }
}
