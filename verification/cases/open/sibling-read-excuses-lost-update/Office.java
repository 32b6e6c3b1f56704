package check;

import io.oneheap.BatchRefusedException;
import java.util.concurrent.Future;

/** A service reads a count and writes it back. A task that it has started only logs the count. */
public class Office {
  private static final class Show {
    private int sold;

    synchronized int getSold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Show show = Kit.root(args[0], Show::new);
          if (args[1].equals("quick")) {
            show.setSold(show.getSold() + 1);
            return;
          }
          int confirmed = 1;
          try {
            sellSlowly(show, args[0]);
            confirmed++;
          } catch (BatchRefusedException e) {
            Kit.say("refused");
          }
          Kit.say(confirmed + " sales are confirmed, and the count is " + show.getSold());
          Kit.expect("each confirmed sale is counted", show.getSold() == confirmed);
        });
  }

  private static synchronized void sellSlowly(Show show, String mode) throws Exception {
    int sold = show.getSold();
    Kit.say("has read");
    Kit.await(mode);
    Future<?> audit = Kit.start(() -> mode.equals("audited") ? show.getSold() : 0);
    audit.get();
    show.setSold(sold + 1);
  }
}
