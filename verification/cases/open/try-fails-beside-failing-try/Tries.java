package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The program that {@code run} starts. */
public class Tries {
  static final int ROUNDS = 60, ROUND_MILLIS = 300;
  static final List<ReadWriteLock> locks = new ArrayList<>();
  static long first;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (int round = 0; round < ROUNDS; round++) {
            locks.add(root("lock" + round, ReentrantReadWriteLock::new));
          }
          say("ready");
          first = args[0].equals("both") ? System.currentTimeMillis() : Long.parseLong(await("go"));
          Future<?> reading = args[0].equals("poll") ? null : start(Tries::read);
          if (!args[0].equals("read")) {
            poll();
          }
          if (reading != null) {
            reading.get();
          }
          say("done");
          Thread.sleep(3000);
        });
  }

  static void sleepUntil(int round, int millis) throws InterruptedException {
    Thread.sleep(Math.max(0, first + round * ROUND_MILLIS + millis - System.currentTimeMillis()));
  }

  static Object read() throws InterruptedException {
    for (int round = 0; round < ROUNDS; round++) {
      Lock read = locks.get(round).readLock(), write = locks.get(round).writeLock();
      sleepUntil(round, 0);
      read.lock();
      sleepUntil(round, 200);
      read.unlock();
      if (write.tryLock()) {
        write.unlock();
      } else {
        say("failed " + round + " " + System.nanoTime() / 1000);
      }
    }
    return null;
  }

  /** System.nanoTime is one clock for all the processes of a Linux machine. */
  static void poll() throws InterruptedException {
    for (int round = 0; round < ROUNDS; round++) {
      Lock write = locks.get(round).writeLock();
      sleepUntil(round, 100);
      long began;
      do {
        began = System.nanoTime() / 1000;
      } while (!write.tryLock());
      write.unlock();
      say("polled " + round + " " + began);
    }
  }
}
