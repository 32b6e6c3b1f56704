package check;

import io.oneheap.Heap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Threads that each read one field in a snapshot, again and again for 20 s. */
public class Pages {
  long fare;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Pages shared = heap.root("fare", Pages::new);
          AtomicLong count = new AtomicLong();
          Kit.say("ready");
          Kit.await("go-" + args[0]);
          long start = System.nanoTime(), end = Kit.after(20);
          try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = Integer.parseInt(args[0]); i > 0; i--) {
              pool.execute(
                  () -> {
                    for (; System.nanoTime() < end; count.incrementAndGet()) {
                      heap.snapshot(() -> shared.fare);
                    }
                  });
            }
          }
          Kit.say(
              "made "
                  + count.get() * 1_000_000_000L / (System.nanoTime() - start)
                  + " snapshots a second");
        });
  }
}
