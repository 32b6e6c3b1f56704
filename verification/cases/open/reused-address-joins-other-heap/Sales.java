package check;

import static check.Kit.root;
import static check.Kit.say;

/** Sells so many tickets, and says how many have been sold in all. */
public class Sales {
  int sold;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Sales sales = root("sales", Sales::new);
          int sold;
          synchronized (sales) {
            sold = sales.sold += Integer.parseInt(args[0]);
          }
          say("sold " + sold);
        });
  }
}
