package check;

import static check.Kit.after;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Transfers {
  static class Account {
    int balance = 100;
  }

  static Object transfer(Account from, Account to) throws InterruptedException {
    boolean inOrder = System.identityHashCode(from) <= System.identityHashCode(to);
    synchronized (inOrder ? from : to) {
      Thread.sleep(1500); // Stands for any work, and lets the other side take its first lock.
      synchronized (inOrder ? to : from) {
        from.balance -= 10;
        return to.balance += 10;
      }
    }
  }

  /** Arguments: the run's name, and the number of threads for each pair of accounts. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<List<Account>> pairs = new ArrayList<>();
          for (int i = 0; i < 24; i++) {
            pairs.add(root(args[0] + i, () -> List.of(new Account(), new Account())));
          }
          say("ready");
          await(args[0]);
          List<Future<?>> transfers = new ArrayList<>();
          for (List<Account> pair : pairs) {
            for (int i = 0; i < Integer.parseInt(args[1]); i++) {
              transfers.add(start(() -> transfer(pair.get(0), pair.get(1))));
            }
          }
          long end = after(20);
          while (System.nanoTime() < end && !transfers.stream().allMatch(Future::isDone)) {
            Thread.sleep(100);
          }
          long hung = transfers.stream().filter(transfer -> !transfer.isDone()).count();
          expect("every transfer ends within 20 s", hung == 0);
          say("ended with " + hung + " of " + transfers.size() + " hung");
          Thread.sleep(60_000); // Halting would free the other node.
        });
  }
}
