package check;

import io.oneheap.Delegated;
import io.oneheap.UnshareableException;

/** Other nodes keep free + sold at a million. A toString reads one of them through a getter. */
public final class Stock {
  int free = 1_000_000, sold;

  synchronized void sell() {
    free--;
    sold++;
  }

  synchronized int sold() {
    return sold;
  }

  @Delegated
  synchronized int soldMarked() {
    return sold;
  }

  record Report(Stock stock, boolean marked) {
    @Override
    public String toString() {
      return String.valueOf(stock.free + (marked ? stock.soldMarked() : stock.sold()));
    }
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Stock stock = Kit.root("stock", Stock::new);
          for (int sale = 0; arguments[0].equals("sell"); sale++) {
            stock.sell();
            if (sale == 20) {
              Kit.say("selling");
            }
            Thread.sleep(1);
          }
          Report report =
              Kit.root(arguments[0], () -> new Report(stock, arguments[0].equals("marked")));
          int torn = 0, reports = 0;
          try {
            for (long end = Kit.after(5); System.nanoTime() < end; reports++) {
              if (!report.toString().equals("1000000")) {
                torn++;
              }
            }
          } catch (UnshareableException e) {
            Kit.say("refused: " + e.getMessage());
          }
          Kit.say(torn + " of " + reports + " were torn");
          Kit.expect("each toString reads one moment", torn == 0);
        });
  }
}
