package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

/** The program that {@code run} starts. */
public class Bystander {
  static class Cart {
    Object item;
  }

  static class Plain {}

  static class Lockable {
    final Object lock = new Object();
  }

  static int served;

  /** Uses only local state, as a health check does. */
  static Object serve() {
    Object local = new Object();
    synchronized (local) {
      return ++served;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Cart cart = root(args[0], Cart::new);
          synchronized (cart) {
            cart.item = new Plain();
            cart.item = new Lockable();
          } // The heap now knows both types.
          serve();
          start(
              () -> {
                synchronized (cart) {
                  say("inside");
                  await(args[0]);
                  return cart.item = args[0].equals("plain") ? new Plain() : new Lockable();
                }
              });
          await(args[0]);
          Thread.sleep(1000);
          long start = System.nanoTime();
          outcome(35, Bystander::serve);
          long millis = (System.nanoTime() - start) / 1_000_000;
          say("the local monitor took " + millis + " ms");
          expect("a thread that shares nothing goes on within 5 s", millis < 5000);
        });
  }
}
