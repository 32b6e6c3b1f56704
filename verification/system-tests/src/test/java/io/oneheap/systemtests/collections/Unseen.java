package io.oneheap.systemtests.collections;

import java.util.List;
import java.util.Vector;

/** Has another thread do something now, with no wait or signal that would end this one's moment. */
final class Unseen {
  private Unseen() {}

  static void run(Runnable work) {
    List<Boolean> ended = new Vector<>();
    List<Throwable> failures = new Vector<>();
    new Thread(
            () -> {
              try {
                work.run();
              } catch (RuntimeException | Error e) {
                failures.add(e);
              } finally {
                ended.add(true);
              }
            })
        .start();
    boolean hasEnded = false;
    while (!hasEnded) {
      hasEnded = !ended.isEmpty();
    }
    if (!failures.isEmpty()) {
      throw new AssertionError("The other thread failed", failures.get(0));
    }
  }
}
