package promises.web;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import java.util.concurrent.locks.LockSupport;

/** A lock that the web nodes keep hot, so that a request's section under it is shipped. */
final class Till {
  private long sold;

  static Till get() {
    return Heap.connect().root("promised-carts-till", Till::new);
  }

  /** Runs on a thread of its own. One that a request started would be that request's task. */
  void keepSelling() {
    while (true) {
      LockSupport.parkNanos(5_000_000);
      try {
        sell();
      } catch (HeapException inAFault) {
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  /** It returns the count, so two sales conflict, and cannot speculate side by side. */
  synchronized long sell() {
    return ++sold;
  }
}
