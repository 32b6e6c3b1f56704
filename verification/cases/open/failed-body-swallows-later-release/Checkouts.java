package check;

import io.oneheap.Heap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * A request takes a permit with its seat, and a worker releases the permit once the customer has
 * paid.
 */
public final class Checkouts {
  static final int PERMITS = 5;

  static final class Train {
    final boolean[] taken = new boolean[100];
  }

  static final class SeatTaken extends RuntimeException {}

  /** (calm | clashes) */
  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Train train = heap.root(arguments[0], Train::new);
          Semaphore checkouts = heap.permits(arguments[0], PERMITS);
          ExecutorService payments = Executors.newSingleThreadExecutor();
          int paid = 0, clashed = 0, turnedAway = 0;
          for (int request = 0; request < 30; request++) {
            int seat = arguments[0].equals("clashes") && request % 3 == 2 ? request - 1 : request;
            try {
              boolean isAdmitted =
                  heap.atomically(
                      List.of(train),
                      () -> {
                        if (!checkouts.tryAcquire()) {
                          return false;
                        }
                        if (train.taken[seat]) {
                          throw new SeatTaken();
                        } // The manual says that its permit goes back.
                        return train.taken[seat] = true;
                      });
              if (isAdmitted) {
                payments
                    .submit(() -> checkouts.release())
                    .get(); // Any thread of the node may release it.
                paid++;
              } else {
                turnedAway++;
              }
            } catch (SeatTaken e) {
              clashed++;
            }
          }
          Thread.sleep(2_000);
          int free = checkouts.availablePermits();
          Kit.say(
              "  "
                  + paid
                  + " paid, "
                  + clashed
                  + " clashed, "
                  + turnedAway
                  + " were turned away, and "
                  + free
                  + " of "
                  + PERMITS
                  + " permits are free");
          Kit.expect("every permit is free once all have paid", free == PERMITS && turnedAway == 0);
        });
  }
}
