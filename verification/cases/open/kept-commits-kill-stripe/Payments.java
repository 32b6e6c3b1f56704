package check;

import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Each thread pays between two accounts of its own. Roots fall on any stripe, so some pairs span
 * each two.
 */
public class Payments {
  long balance;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          AtomicLong paid = new AtomicLong();
          List<Payments> accounts = new ArrayList<>();
          for (int i = 0; i < 600; i++) {
            accounts.add(root("account " + i, Payments::new));
          }
          Collections.shuffle(accounts, new Random(1));
          for (int i = 0; i < accounts.size(); i += 2) {
            Payments from = accounts.get(i), to = accounts.get(i + 1);
            start(
                () -> {
                  try {
                    while (true) {
                      synchronized (from) { // It guards both.
                        from.balance--;
                        to.balance++;
                      }
                      paid.incrementAndGet();
                    }
                  } catch (HeapException e) {
                    say(e.toString());
                    return null;
                  }
                });
          }
          say("ready");
          while (true) {
            Thread.sleep(1_000);
            say("paid " + paid);
          }
        });
  }
}
