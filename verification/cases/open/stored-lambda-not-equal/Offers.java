package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The program that {@code run} starts. */
public class Offers {
  final List<UnaryOperator<Integer>> discounts = new ArrayList<>();
  final Set<UnaryOperator<Integer>> advertised = new HashSet<>();
  UnaryOperator<Integer> weekly;

  synchronized void begin(int amount) {
    weekly = price -> price - amount;
    discounts.add(weekly);
    advertised.add(weekly);
  }

  synchronized void end() {
    discounts.remove(weekly);
    advertised.remove(weekly);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Offers offers = root("offers", Offers::new);
          try {
            if (List.of(args).contains("write")) {
              offers.begin(5);
            }
            if (List.of(args).contains("read")) {
              offers.end();
              expect("an offer that has ended is out of the list", offers.discounts.isEmpty());
              expect("it is out of the set", offers.advertised.isEmpty());
            }
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
          }
        });
  }
}
