package check;

import static check.Kit.after;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * NAME KIND NODE THREADS, or NAME judge. Two nodes take turns of 50 ms. In its turn, each thread
 * tries until it has had the lock once.
 */
public class Tries {
  static final long TURN = 50_000_000;
  final ReentrantLock lock = new ReentrantLock();

  static boolean work() {
    for (long end = System.nanoTime() + 2_000_000; System.nanoTime() < end; ) {
      LockSupport.parkNanos(500_000);
    }
    return true;
  }

  static boolean attempt(String kind, Lock lock) {
    if (kind.equals("atomically")) {
      try {
        return Heap.connect().atomically(List.of(lock), Duration.ZERO, Tries::work);
      } catch (LockBusyException e) {
        return false;
      }
    }
    if (!lock.tryLock()) {
      return false;
    }
    try {
      return work();
    } finally {
      lock.unlock();
    }
  }

  static void judge(String name) throws Exception {
    List<long[]> calls = new ArrayList<>();
    for (int node = 0; node < 2; node++) {
      for (String line : Files.readAllLines(file(name + node))) {
        calls.add(Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray());
      }
    }
    List<long[]> won = calls.stream().filter(call -> call[2] == 1).toList();
    long wrong =
        calls.stream()
            .filter(
                lost ->
                    lost[2] == 0
                        && won.stream().noneMatch(call -> call[0] <= lost[1] && lost[0] <= call[1]))
            .count();
    expect(
        "a call fails only beside one that gets the lock, "
            + name
            + " ("
            + wrong
            + " of "
            + calls.size()
            + " failed alone)",
        wrong == 0);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String name = args[0];
          if (args[1].equals("judge")) {
            judge(name);
            return;
          }
          Lock lock = root(name, Tries::new).lock;
          Queue<String> calls = new ConcurrentLinkedQueue<>();
          long offset = Integer.parseInt(args[2]) * TURN;
          say("ready");
          await(name);
          List<Future<?>> threads = new ArrayList<>();
          for (int i = 0; i < Integer.parseInt(args[3]); i++) {
            threads.add(
                start(
                    () -> {
                      for (long end = after(8); System.nanoTime() < end; ) {
                        LockSupport.parkNanos(2 * TURN - (System.nanoTime() + offset) % (2 * TURN));
                        for (boolean got = false; !got; ) {
                          long start = System.nanoTime();
                          got = attempt(args[1], lock);
                          calls.add(start + " " + System.nanoTime() + (got ? " 1" : " 0"));
                          if (!got) {
                            LockSupport.parkNanos(20_000);
                          }
                        }
                      }
                      return null;
                    }));
          }
          for (Future<?> thread : threads) {
            thread.get();
          }
          Files.write(file(name + args[2]), calls);
          say("done");
          await("never");
        });
  }
}
