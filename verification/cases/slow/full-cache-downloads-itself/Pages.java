package check;

import static check.Kit.await;
import static check.Kit.say;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;

/** Caches rendered pages of 20 KB, and never reads one. */
public class Pages {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          ConcurrentMap<Integer, String> pages =
              Heap.connect().cache(args[0], Duration.ofHours(1), Integer.parseInt(args[1]));
          say("ready");
          for (int round = 0; round < 2; round++) {
            await(args[0] + "-" + round);
            for (int page = 2000 * round; page < 2000 * round + 2000; page++) {
              pages.put(page, "%010d".formatted(page).repeat(2000));
              if (round == 1) {
                Thread.sleep(10);
              }
            }
            say("written " + round);
          }
          await("never");
        });
  }
}
