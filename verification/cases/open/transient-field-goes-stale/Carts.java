package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The program that {@code run} starts. */
public class Carts {
  interface Cart {
    void add(int price);

    int total();
  }

  /** Keeps its total until the next change. */
  static class Caching implements Cart {
    private final List<Integer> prices = new ArrayList<>();
    private transient Integer total;

    public synchronized void add(int price) {
      prices.add(price);
      total = null;
    }

    public synchronized int total() {
      if (total == null) {
        total = prices.stream().mapToInt(price -> price).sum();
      }
      return total;
    }
  }

  /** Keeps a running total, which it works out again after Java serialization. */
  static class Running implements Cart, Serializable {
    private final List<Integer> prices = new ArrayList<>();
    private transient int total;

    public synchronized void add(int price) {
      prices.add(price);
      total += price;
    }

    public synchronized int total() {
      return total;
    }

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
      in.defaultReadObject();
      prices.forEach(price -> total += price);
    }
  }

  /** Has a field that is transient only to keep it out of Gson's output. */
  static class Taxed implements Cart {
    private int net;
    private transient int percent = 100;

    public synchronized void add(int price) {
      net += price;
    }

    public synchronized int total() {
      return net * percent / 100;
    }
  }

  public static void main(String[] steps) {
    Kit.main(
        () -> {
          Map<String, Cart> carts = new LinkedHashMap<>();
          for (Cart cart : List.of(new Caching(), new Running(), new Taxed())) {
            String name = cart.getClass().getSimpleName();
            try {
              carts.put(name, root(name, () -> cart));
            } catch (HeapException told) {
              say("refused: " + told.getMessage());
            }
          }
          for (String step : steps) {
            if (step.equals("await")) {
              await("added");
            }
            for (String name : List.copyOf(carts.keySet())) {
              Cart cart = carts.get(name);
              try {
                if (step.equals("fill")) {
                  cart.add(40);
                  cart.total();
                }
                if (step.equals("add")) {
                  cart.add(20);
                }
                if (step.equals("check")) {
                  say(name + " totals " + cart.total());
                  expect(
                      name + " totals 60 on the node that began with '" + steps[0] + "'",
                      cart.total() == 60);
                }
              } catch (HeapException told) {
                say("refused: " + told.getMessage());
                carts.remove(name);
              }
            }
            if (step.equals("fill")) {
              say("filled");
            }
          }
        });
  }
}
