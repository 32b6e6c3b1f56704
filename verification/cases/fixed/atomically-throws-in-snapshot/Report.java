package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * A getter takes two accounts' locks with heap.atomically, and only reads. A report calls it in a
 * snapshot.
 */
public class Report {
  static class Account {
    final Lock lock;
    int balance = 50;

    Account(boolean readWrite) {
      lock = readWrite ? new ReentrantReadWriteLock().writeLock() : new ReentrantLock();
    }
  }

  static int total(Account one, Account other) {
    return Heap.connect()
        .atomically(List.of(one.lock, other.lock), () -> one.balance + other.balance);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean readWrite = args[0].equals("read-write");
          Account one = root(args[0] + 1, () -> new Account(readWrite)),
              other = root(args[0] + 2, () -> new Account(readWrite));
          expect("the getter gives 100", total(one, other) == 100);
          Object got = outcome(20, () -> Heap.connect().snapshot(() -> total(one, other)));
          if (got instanceof Throwable thrown) {
            say(thrown + " from " + List.of(thrown.getStackTrace()).subList(0, 2));
          }
          expect("it gives 100 in a snapshot", got.equals(100));
        });
  }
}
