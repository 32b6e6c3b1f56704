package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import java.nio.file.Files;

/** The program that {@code run} starts. */
public class Sales {
  static class Show {
    int sold;
  }

  static class Cart {}

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String locks = args[1];
          Show show = root("show " + locks, Show::new);
          Cart cart = root("cart " + args[0] + " " + locks, Cart::new);
          if (args[0].equals("rival")) {
            await("read-" + locks);
            for (String lock : locks.split(",")) {
              synchronized (lock.equals("show") ? show : cart) {
                show.sold++;
              }
            }
            Files.writeString(file("sold-" + locks + ".signal"), "");
            return;
          }
          String outcome = "saved";
          try {
            synchronized (cart) {
              int sold = show.sold;
              Files.writeString(file("read-" + locks + ".signal"), "");
              while (!Files.exists(file("sold-" + locks + ".signal"))) {
                Thread.sleep(50);
              }
              synchronized (show) {
                show.sold = sold + 1;
              }
            }
          } catch (BatchRefusedException refused) {
            outcome = "refused";
          }
          synchronized (show) {
            say("The write was " + outcome + ", and the counter is " + show.sold);
          }
          expect(
              "a write over the cart's change is refused after changes under " + locks,
              outcome.equals("refused"));
        });
  }
}
