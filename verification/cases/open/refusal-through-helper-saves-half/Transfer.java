package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import helpers.Locking;
import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The program that {@code run} starts. */
public class Transfer {
  int from = 100, to;
  Object note;
  final Lock lock = new ReentrantLock();
  final Map<String, Integer> map = Collections.synchronizedMap(new HashMap<>());
  final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
  final List<Integer> amounts = Collections.synchronizedList(new ArrayList<>(List.of(10)));

  int move(int amount) {
    from -= amount;
    note = new StringBuilder("refused");
    return to += amount;
  }

  void pay(String way) {
    switch (way) {
      case "own-finally" -> {
        lock.lock();
        try {
          move(10);
        } finally {
          lock.unlock();
        }
      }
      case "helper" -> Locking.with(lock, () -> move(10));
      case "synchronizedMap.compute" -> map.compute("paid", (key, old) -> move(10));
      case "synchronizedList.forEach" -> amounts.forEach(this::move);
      case "ConcurrentHashMap.compute" -> concurrent.compute("paid", (key, old) -> move(10));
      default -> throw new IllegalArgumentException(way);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (String way : Arrays.copyOfRange(args, 1, args.length)) {
            Transfer bank = root(way, Transfer::new);
            if (args[0].equals("audit")) {
              say(way + ": from " + bank.from + ", to " + bank.to);
              expect("the sum is whole after " + way, bank.from + bank.to == 100);
              continue;
            }
            try {
              bank.pay(way);
            } catch (UnshareableException refused) {
              say(way + " threw: " + refused.getMessage());
            }
          }
        });
  }
}
