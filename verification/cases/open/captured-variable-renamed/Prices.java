package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Prices {
  interface Rule {
    int tax(int price);
  }

  static Rule anonymous(int percent) {
    return new Rule() {
      @Override
      public int tax(int price) {
        return price * percent / 100;
      }
    };
  }

  static Rule local(int percent) {
    class Flat implements Rule {
      @Override
      public int tax(int price) {
        return price * percent / 100;
      }
    }
    return new Flat();
  }

  static void check(String kind, Supplier<Rule> make) {
    try {
      int tax = root(kind, make).tax(200);
      say("the tax on 200 is " + tax);
      expect("a stored " + kind + " class keeps what it captured", tax == 40);
    } catch (HeapException told) {
      say("refused: " + told.getMessage());
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check("anonymous", () -> anonymous(20));
          check("local", () -> local(20));
        });
  }
}
