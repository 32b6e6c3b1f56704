package check;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;

/** Keeps a fare for half an hour, and lets a held seat go after half an hour. */
public class Timed {
  static class Seat implements Runnable {
    boolean isHeld = true;

    @Override
    public synchronized void run() {
      isHeld = false;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          ConcurrentMap<String, Integer> fares = heap.cache("fares", Duration.ofMinutes(30), 1000);
          fares.put("east", 40);
          Seat seat = heap.root("seat", Seat::new);
          heap.executor("holds").schedule(seat, 30, TimeUnit.MINUTES);
          Kit.say("ready");
          for (int look = 1; ; look++) {
            Kit.await("look-" + look);
            synchronized (seat) {
              Kit.say("look-" + look + " fare " + fares.get("east") + ", held " + seat.isHeld);
            }
          }
        });
  }
}
