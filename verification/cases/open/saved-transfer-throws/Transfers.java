package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Transfers {
  static class Account {
    long balance;
  }

  static final Set<String> told = ConcurrentHashMap.newKeySet();

  static void nested(Account from, Account to) {
    synchronized (from) {
      synchronized (to) {
        from.balance--;
        to.balance++;
      }
    }
  }

  static void together(Account from, Account to) {
    Heap.connect()
        .atomically(
            List.of(from, to),
            () -> {
              from.balance--;
              to.balance++;
            });
  }

  /**
   * Whether the exception is one of those that stand for dropped changes, and tells the caller to
   * repeat them.
   */
  static boolean asksForRepeat(HeapException e) {
    told.add(e.toString());
    boolean dropped =
        e.getClass() == LeaseExpiredException.class
            || e.getClass() == HeapUnavailableException.class;
    return e.getClass() == BatchRefusedException.class
        || (dropped && e.getMessage().contains("are dropped"));
  }

  static long balance(Account account) throws InterruptedException {
    while (true) {
      try {
        synchronized (account) {
          return account.balance;
        }
      } catch (HeapException e) {
        Thread.sleep(100);
      }
    }
  }

  /** Returns how many more transfers were saved than were meant. */
  static long pay(String name, int thread, boolean nested) throws InterruptedException {
    Account from = root(name + " from " + thread, Account::new),
        to = root(name + " to " + thread, Account::new);
    long meant = 0;
    while (!Files.exists(file(name + ".signal"))) {
      try {
        if (nested) {
          nested(from, to);
        } else {
          together(from, to);
        }
        if (++meant == 20 && thread == 0) {
          say("ready");
        }
      } catch (HeapException e) {
        if (!asksForRepeat(e)) {
          meant = balance(to);
        } // It looks before it repeats.
      }
    }
    return balance(to) - meant;
  }

  static void outage(String name) throws Exception {
    Account from = root("from", Account::new), to = root("to", Account::new);
    boolean repeats = false;
    try {
      synchronized (from) {
        synchronized (to) {
          from.balance--;
          to.balance++;
        }
        say("ready");
        await(name);
        Thread.sleep(3_500); // It sends a receipt, and uses nothing shared.
      }
    } catch (HeapException e) {
      repeats = asksForRepeat(e);
    }
    say("ended");
    if (repeats) {
      balance(to);
      nested(from, to);
    }
    long paid = balance(to);
    told.forEach(Kit::say);
    expect("one transfer that ends in an outage is paid once (paid: " + paid + ")", paid == 1);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[1].equals("outage")) {
            outage(args[0]);
            return;
          }
          List<Future<?>> threads = new ArrayList<>();
          for (int i = 0; i < 8; i++) {
            int thread = i;
            threads.add(start(() -> pay(args[0], thread, args[1].equals("nested"))));
          }
          long twice = 0;
          for (Future<?> thread : threads) {
            twice += (Long) thread.get();
          }
          told.forEach(Kit::say);
          expect("after one pause, none of 8 threads pays twice (" + twice + " did)", twice == 0);
        });
  }
}
