package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;

/** The program that {@code run} starts. */
public class Order {
  int price = 40;
  String status = "new";

  synchronized String pay(int amount) {
    return status = "paid";
  }

  static class Gate extends CountDownLatch {
    Gate() {
      super(1);
    }
  }

  static void elsewhere(Runnable work) {
    new Thread(work).start();
  }

  String checkOut(String way) throws Exception {
    int amount = price;
    switch (way) {
      case "CountDownLatch" -> {
        CountDownLatch done = new CountDownLatch(1);
        elsewhere(
            () -> {
              pay(amount);
              done.countDown();
            });
        done.await();
      }
      case "ExecutorService.close" -> {
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
          pool.submit(() -> pay(amount));
        }
      }
      case "Mono.block" ->
          Mono.fromCallable(() -> pay(amount)).subscribeOn(Schedulers.boundedElastic()).block();
      case "a subclass of CountDownLatch" -> {
        Gate done = new Gate();
        elsewhere(
            () -> {
              pay(amount);
              done.countDown();
            });
        done.await();
      }
      case "polling a Queue" -> {
        Queue<String> done = new ConcurrentLinkedQueue<>();
        elsewhere(() -> done.add(pay(amount)));
        while (done.poll() == null) {}
      }
      case "polling a ConcurrentHashMap" -> {
        Map<String, String> done = new ConcurrentHashMap<>();
        elsewhere(() -> done.put("order", pay(amount)));
        while (!done.containsKey("order")) {}
      }
      default -> throw new IllegalArgumentException(way);
    }
    return status;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (String way :
              List.of(
                  "CountDownLatch",
                  "ExecutorService.close",
                  "Mono.block",
                  "a subclass of CountDownLatch",
                  "polling a Queue",
                  "polling a ConcurrentHashMap")) {
            int stale = 0;
            for (int round = 0; round < 10; round++) {
              try {
                stale += root(way + round, Order::new).checkOut(way).equals("paid") ? 0 : 1;
              } catch (HeapException told) {
                // An exception is no wrong answer.
              }
            }
            say(way + ": " + stale + " of 10 read the old status");
            expect("the change is seen after " + way, stale == 0);
          }
        });
  }
}
