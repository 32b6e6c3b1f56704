package check;

import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One node books on each train once, with a time limit. No train's lock is ever wanted by two
 * threads.
 */
public final class Bookings {
  static final class Train {
    int sold;
  }

  static Train[] trains() {
    Train[] trains = new Train[20_000];
    Arrays.setAll(trains, any -> new Train());
    return trains;
  }

  /** ROOT (make | book) */
  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Train[] trains = heap.root(arguments[0], Bookings::trains);
          if (arguments[1].equals("make")) {
            System.exit(0);
          }
          heap.snapshot(
              () -> Arrays.stream(trains).mapToInt(train -> train.sold).sum()); // They are cached.
          AtomicInteger next = new AtomicInteger(),
              booked = new AtomicInteger(),
              busy = new AtomicInteger();
          AtomicBoolean isOver = new AtomicBoolean();
          List<Future<?>> threads = new ArrayList<>();
          for (int thread = 0; thread < 8; thread++) {
            threads.add(
                Kit.start(
                    () -> {
                      while (!isOver.get()) {
                        Train train = trains[next.getAndIncrement()];
                        try {
                          heap.atomically(
                              List.of(train), Duration.ofMillis(300), () -> ++train.sold);
                          if (booked.incrementAndGet() == 200) {
                            Kit.say("booking");
                          }
                        } catch (LockBusyException e) {
                          if (busy.incrementAndGet() == 1) {
                            Kit.say("  " + e);
                          }
                        }
                        Thread.sleep(20);
                      }
                      return null;
                    }));
          }
          Kit.await(arguments[0]);
          isOver.set(true);
          for (Future<?> thread : threads) {
            thread.get();
          }
          Kit.say(
              "  " + booked + " were booked, and " + busy + " were told that a free lock is busy");
          Kit.expect("a free lock is taken", busy.get() == 0);
        });
  }
}
