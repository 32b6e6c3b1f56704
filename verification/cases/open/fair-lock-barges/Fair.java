package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.locks.ReentrantLock;

/** The program that {@code run} starts. */
public class Fair {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          ReentrantLock lock;
          try {
            lock = root("lock", () -> new ReentrantLock(true));
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
            return;
          }
          List<Integer> served = new Vector<>();
          List<Thread> waiting = new ArrayList<>();
          lock.lock();
          for (int i = 0; i < 8; i++) {
            int place = i;
            Thread thread =
                new Thread(
                    () -> {
                      lock.lock();
                      try {
                        served.add(place);
                      } finally {
                        lock.unlock();
                      }
                    });
            waiting.add(thread);
            thread.start();
            do {
              Thread.sleep(200);
            } while (thread.getState() == Thread.State.RUNNABLE);
          }
          lock.unlock();
          lock.lock();
          served.add(8);
          lock.unlock();
          for (Thread thread : waiting) {
            thread.join();
          }
          say("isFair " + lock.isFair() + ", served " + served);
          expect(
              "threads are served in the order in which they asked",
              served.equals(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8)));
        });
  }
}
