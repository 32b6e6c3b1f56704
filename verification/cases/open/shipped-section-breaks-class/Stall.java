package check;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import web.SoldOut;

/**
 * A section makes an exception of a class outside the named packages. That class reads a setting as
 * it is initialized. A marked method uses a class that takes another shared lock as it is
 * initialized.
 */
public final class Stall {
  long asked;
  int stock;

  public static String setting(String name) {
    return System.getProperty(name, "Sold out");
  }

  synchronized void look() {
    asked++;
  }

  synchronized void take() {
    asked++;
    if (stock == 0) {
      throw new SoldOut();
    }
    stock--;
  }

  @Delegated
  synchronized void charge() {
    asked += Fees.EACH;
  }

  static final class Tariff {
    int fee = 3;

    synchronized int fee() {
      return fee;
    }
  }

  /** Each node's own threads first use this with no lock held, where its initializer is allowed. */
  static final class Fees {
    static final int EACH = Kit.root("tariff", Tariff::new).fee();
  }

  static String charge(Stall stall) {
    try {
      int fee = Fees.EACH;
      stall.charge();
      return "a fee of " + fee;
    } catch (RuntimeException | LinkageError e) {
      return e.toString();
    }
  }

  static String take(Stall stall) {
    try {
      stall.take();
      return "taken";
    } catch (RuntimeException | LinkageError e) {
      return e.toString();
    }
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Stall stall = Kit.root(arguments[1], Stall::new);
          if (arguments[0].equals("browse")) {
            var asked = Kit.start(() -> Kit.await(arguments[1]));
            for (int look = 0; !asked.isDone(); look++) {
              stall.look();
              if (look % 50 == 49) {
                Kit.say("saved");
              }
              Thread.sleep(2);
            }
          }
          boolean marked = arguments[1].startsWith("delegated");
          String got = marked ? charge(stall) : take(stall);
          Kit.say("got " + got + ", after " + Heap.connect().statistics().callsSent() + " offers");
          Kit.expect(
              arguments[1] + ": every node can use the class",
              got.equals(marked ? "a fee of 3" : "web.SoldOut: Sold out"));
          Kit.say("judged");
        });
  }
}
