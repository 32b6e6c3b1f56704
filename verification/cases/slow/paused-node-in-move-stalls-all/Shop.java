package check;

import io.oneheap.Heap;
import java.util.concurrent.ThreadLocalRandom;

/** Adds to one of 200 carts every 20 ms, and reports its longest call. An idle node only joins. */
public class Shop {
  static final class Cart {
    int items;

    synchronized void add() {
      items++;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          if (args[0].equals("idle")) {
            Kit.say("ready");
            Kit.await("never");
          }
          Cart[] carts = new Cart[200];
          for (int i = 0; i < carts.length; i++) {
            carts[i] = heap.root("cart " + i, Cart::new);
            carts[i].add();
          }
          Kit.say("ready");
          while (true) {
            long start = System.nanoTime();
            carts[ThreadLocalRandom.current().nextInt(carts.length)].add();
            Kit.say("took " + (System.nanoTime() - start) / 1_000_000);
            Thread.sleep(20);
          }
        });
  }
}
