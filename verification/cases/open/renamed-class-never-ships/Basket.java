package check;

import io.oneheap.Delegated;
import io.oneheap.Heap;

/** Calls a plain and a marked method on a lock that other nodes want too. */
public final class Basket {
  long items;

  synchronized void add() {
    items++;
  }

  @Delegated
  synchronized void addMarked() {
    items++;
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Basket basket = Kit.root(arguments[0], Basket::new);
          Kit.say("ready");
          Kit.await(arguments[0]);
          long calls = 0;
          for (long end = Kit.after(5); System.nanoTime() < end; calls++) {
            if (arguments[1].equals("plain")) {
              basket.add();
            } else {
              basket.addMarked();
            }
          }
          Kit.say("calls " + calls);
          Kit.say("served " + Heap.connect().statistics().callsServed());
        });
  }
}
