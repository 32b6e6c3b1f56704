package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The program that {@code run} starts. */
public class Controller {
  static class Cart {}

  /** It is too large for the stripe to send along with the show. */
  static class Tally {
    int sold;
    String poster = "x".repeat(40_000);
  }

  static class Show {
    int visits;
    final Tally tally = new Tally();

    /** One call, so one moment. It is slow between its two reads, and neither sleeps nor waits. */
    int sold(Path begun, Path goOn) throws Exception {
      if (visits < 0) {
        return 0;
      }
      Files.writeString(begun, "");
      while (!Files.exists(goOn)) {}
      return tally.sold;
    }
  }

  /** Each node has its own controller, so this monitor stops no other node. */
  synchronized String sell(Show show, Cart cart, String name) throws Exception {
    int sold = show.sold(file("begun-" + name + ".signal"), file("sold-" + name + ".signal"));
    try {
      synchronized (cart) {
        show.tally.sold = sold + 1;
      }
      return "saved";
    } catch (BatchRefusedException refused) {
      return "refused";
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String name = args[1];
          Show show = root("show " + name, Show::new);
          Cart cart = root("cart " + args[0] + " " + name, Cart::new);
          if (args[0].equals("rival")) {
            say("ready");
            await("begun-" + name);
            synchronized (cart) {
              show.visits++;
              show.tally.sold++;
            }
            Thread.sleep(200);
            Files.writeString(file("sold-" + name + ".signal"), "");
            return;
          }
          if (name.equals("cached")) {
            say("Sold at first: " + show.tally.sold);
          }
          String outcome = new Controller().sell(show, cart, name);
          int returned = outcome.equals("saved") ? 2 : 1;
          int sold;
          synchronized (cart) {
            sold = show.tally.sold;
          }
          say("The write was " + outcome + ", and the counter is " + sold);
          expect(
              "each increment that returned is counted when the counter was " + name,
              sold == returned);
        });
  }
}
