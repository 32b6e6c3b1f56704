package check;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each customer gets 200 cards before the recovery, and 200 after it. Customers lie on both
 * stripes.
 */
public class Cards {
  static class Card {
    final String name;

    Card(String name) {
      this.name = name;
    }
  }

  static class Customer {
    final List<Card> cards = new ArrayList<>();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          int wrong = 0, lost = 0;
          for (int i = 0; i < 24; i++) {
            try {
              Customer customer = Kit.root("customer " + i, Customer::new);
              synchronized (customer) {
                for (int n = 0; args[0].equals("add") && n < 200; n++) {
                  customer.cards.add(new Card(args[1] + " " + i));
                }
                if (!args[0].equals("audit")) {
                  continue;
                }
                Map<String, Integer> names = new TreeMap<>();
                for (Object card : customer.cards) {
                  names.merge(
                      card instanceof Card it ? it.name : card.getClass().getName(),
                      1,
                      Integer::sum);
                }
                if (names.equals(Map.of("new " + i, 200))) {
                  lost++;
                } // Its root was in the lost partition.
                else if (!names.equals(Map.of("old " + i, 200, "new " + i, 200)) && wrong++ < 3) {
                  Kit.say("customer " + i + " has " + names);
                }
              }
            } catch (HeapException e) {
              if (lost++ < 3) {
                Kit.say("customer " + i + " threw " + e);
              }
            }
          }
          Kit.expect("at most one customer has gone with the partition, or is refused", lost <= 1);
          if (args[0].equals("audit")) {
            Kit.say(wrong + " of 24 customers have wrong cards");
            Kit.expect("each card that was saved after the recovery is there", wrong == 0);
          }
        });
  }
}
