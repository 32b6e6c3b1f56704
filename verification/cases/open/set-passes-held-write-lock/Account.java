package check;

import io.oneheap.Heap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Keeps its write lock in a field, as the example in ReentrantReadWriteLock's Javadoc does. */
public class Account {
  private final ReentrantReadWriteLock both = new ReentrantReadWriteLock();
  private final Lock write = both.writeLock();
  private long balance = 100;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Account account = Heap.connect().root(args[0], Account::new);
          try {
            account.write.lock();
            try {
              long before = account.balance;
              Kit.say("holding");
              Kit.await(args[0]);
              Kit.expect(
                  "the balance stays as it is under the write lock", account.balance == before);
              account.balance = before - 10;
            } finally {
              account.write.unlock();
            }
          } catch (RuntimeException e) {
            Kit.say("threw " + e);
            Kit.expect("the program's own write is saved", false);
          }
          Kit.say("done");
        });
  }
}
