package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The program that {@code run} starts. */
public class Orders {
  static final int MAPS = 4, ORDERS = 50;

  static Map<Integer, String> orders(int shop) {
    return root("orders " + shop, () -> new ConcurrentHashMap<>());
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("write")) {
            for (int i = 0; i < MAPS * ORDERS; i++) {
              orders(i % MAPS).put(i, "order " + i);
            }
            say("written");
            return;
          }
          int missing = 0;
          try {
            for (int i = 0; i < MAPS * ORDERS; i++) {
              missing += orders(i % MAPS).get(i) == null ? 1 : 0;
            }
          } catch (HeapException e) {
            say(e.toString());
            expect("only the unused directory is refused", args[0].equals("kept"));
          }
          expect(
              "no saved entry reads as absent (" + missing + " of " + MAPS * ORDERS + " did)",
              missing == 0);
        });
  }
}
