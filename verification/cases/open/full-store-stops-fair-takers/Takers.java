package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;

/** Takers wait at a fair queue. The batch that brings their messages may also fill the store. */
public class Takers {
  static final int TAKERS = 4;
  static final int EACH = 50;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          BlockingQueue<Integer> queue =
              heap.root(args[0], () -> new ArrayBlockingQueue<Integer>(500, true));
          List<byte[]> ballast = heap.root("ballast", ArrayList::new);
          List<Future<?>> takers = new ArrayList<>();
          for (int i = 0; i < TAKERS; i++) {
            takers.add(Kit.start(() -> take(queue)));
          }
          // Lets the takers line up. If they are late, the bug may not show.
          Thread.sleep(2_000);
          heap.atomically(
              List.of(ballast),
              () -> {
                if (args[0].equals("full")) {
                  ballast.add(new byte[6 << 20]);
                }
                queue.addAll(Collections.nCopies(TAKERS * EACH, 1));
              });
          for (Future<?> taker : takers) {
            Kit.say("A taker ends with " + Kit.outcome(120, taker));
          }
          Kit.expect("the takers empty the queue", queue.isEmpty());
        });
  }

  static int take(BlockingQueue<Integer> queue) throws InterruptedException {
    for (int i = 0; i < EACH; i++) {
      queue.take();
    }
    return EACH;
  }
}
