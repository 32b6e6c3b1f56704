package check;

import static check.Kit.HUNG;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

/** The program that {@code run} starts. */
public class Roots {
  static String name;

  static class Shop {
    static final Shop INSTANCE = root(name, Shop::new);
  }

  /** Arguments: the root's name, and how this node first gets it. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          name = args[0];
          root("warm", Object::new);
          Object got =
              outcome(15, () -> args[1].equals("field") ? Shop.INSTANCE : root(name, Shop::new));
          say("got " + got);
          expect("the root is given or refused within 15 s, through its " + args[1], got != HUNG);
          say("done");
          Thread.sleep(100_000); // Halting would free the root's lock.
        });
  }
}
