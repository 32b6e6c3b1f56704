package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The program that {@code run} starts. */
public class Crowd {
  final Map<String, String> prices = new ConcurrentHashMap<>();
  final Lock lock = new ReentrantLock();
  int count;

  /** Stands for a query, or any other I/O. */
  static String query() {
    try {
      Thread.sleep(1);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return "10";
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Crowd shared = root(args[0] + args[1], Crowd::new);
          Runnable work =
              switch (args[0]) {
                case "atomically" ->
                    () ->
                        Heap.connect()
                            .atomically(
                                List.of(shared),
                                () -> {
                                  query();
                                  shared.count++;
                                });
                case "compute" -> () -> shared.prices.compute("price", (key, old) -> query());
                default ->
                    () -> {
                      shared.lock.lock();
                      try {
                        query();
                        shared.count++;
                      } finally {
                        shared.lock.unlock();
                      }
                    };
              };
          int threads = Integer.parseInt(args[1]);
          CountDownLatch ended = new CountDownLatch(threads);
          for (int i = 0; i < threads; i++) {
            Thread.startVirtualThread(
                () -> {
                  work.run();
                  ended.countDown();
                });
          }
          ended.await(25, TimeUnit.SECONDS);
          say(threads - ended.getCount() + " of " + threads + " ended");
          expect("all " + threads + " threads in " + args[0] + " end", ended.getCount() == 0);
        });
  }
}
