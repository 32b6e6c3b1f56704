package check;

import io.oneheap.Heap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A slow report in a snapshot, a writer that keeps changing a few objects, and pages that take
 * short snapshots.
 */
public class Reports {
  static class Board {
    String text = "";
    long version;
  }

  static class Shop {
    final Board[] boards = new Board[8];
    final Board fare = new Board();

    Shop() {
      Arrays.setAll(boards, i -> new Board());
    }
  }

  static int pause(int millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return 0;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Shop shop = heap.root("shop", Shop::new);
          switch (args[0]) {
            case "write" -> {
              for (Board board : shop.boards) {
                Kit.start(
                    () -> {
                      String filler = "x".repeat(20_000);
                      for (long i = 0; ; i++) {
                        synchronized (board) {
                          board.text = filler + i;
                          board.version++;
                        }
                        Thread.sleep(5);
                      }
                    });
              }
              Kit.say("ready");
              Thread.sleep(Long.MAX_VALUE);
            }
            case "pages" -> {
              Kit.say("ready");
              for (int i = 0; i < 10; i++) {
                Kit.start(
                    () -> {
                      while (true) {
                        heap.snapshot(() -> pause(20) + shop.fare.version);
                      }
                    });
              }
              Thread.sleep(Long.MAX_VALUE);
            }
            default -> {
              AtomicInteger starts = new AtomicInteger();
              Object outcome =
                  Kit.outcome(
                      170,
                      () ->
                          heap.snapshot(
                              () -> {
                                Kit.say("start " + starts.incrementAndGet());
                                long sum = 0;
                                for (Board board : shop.boards) {
                                  sum += pause(2500) + board.version;
                                }
                                return sum;
                              }));
              Kit.say("The report gave: " + outcome);
              Kit.expect(
                  "the report ends in its first run", outcome instanceof Long && starts.get() == 1);
            }
          }
        });
  }
}
