package check;

import io.oneheap.Heap;
import java.util.concurrent.locks.Lock;

/** Guards a depot with a lock that is named after its town. */
public class Depot {
  private long seats = 100;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Depot depot = heap.root(args[0], Depot::new);
          Lock lock = heap.lock("depot Z\u00fcrich");
          try {
            lock.lock();
            try {
              long before = depot.seats;
              Kit.say("holding");
              Kit.await(args[0]);
              Kit.expect("the seats stay as they are under the lock", depot.seats == before);
              depot.seats = before - 1;
            } finally {
              lock.unlock();
            }
          } catch (RuntimeException e) {
            Kit.say("threw " + e);
            Kit.expect("the program's own write is saved", false);
          }
          Kit.say("done");
        });
  }
}
