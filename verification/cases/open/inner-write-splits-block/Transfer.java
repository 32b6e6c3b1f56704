package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The program that {@code run} starts. */
public class Transfer {
  int from = 100, to;
  volatile long lastUsed;
  final AtomicLong numbers = new AtomicLong();
  final Map<String, Integer> receipts = new ConcurrentHashMap<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Transfer bank = root(args[0], Transfer::new);
          try {
            synchronized (bank) {
              if (args[1].equals("audit")) {
                say("from " + bank.from + ", to " + bank.to);
                expect("the sum is whole after " + args[0], bank.from + bank.to == 100);
                return;
              }
              bank.from -= 10;
              if (args[0].equals("atomic")) {
                bank.numbers.incrementAndGet();
              }
              if (args[0].equals("map")) {
                bank.receipts.put("first", 10);
              }
              if (args[0].equals("volatile")) {
                bank.lastUsed = 1;
              }
              Thread.sleep(500); // Long enough for anything that was sent to be saved.
              Runtime.getRuntime().halt(0);
              bank.to += 10;
            }
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
          }
        });
  }
}
