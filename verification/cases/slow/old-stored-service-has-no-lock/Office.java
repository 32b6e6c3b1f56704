package check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import java.util.HashSet;
import java.util.Set;

/** A named service that sells each seat in one of two regions. Its periodic task sells too. */
public final class Office {
  static final class Sales {
    final Set<Long> north = new HashSet<>();
    final Set<Long> south = new HashSet<>();
  }

  /** As an inner class, it refers to its service. */
  final class Standby implements Runnable {
    @Override
    public void run() {
      sell(true);
    }
  }

  private final Sales sales;

  Office(Sales sales) {
    this.sales = sales;
  }

  /** Sells the first free seat. */
  synchronized void sell(boolean isNorth) {
    long seat = sales.north.size() + sales.south.size();
    (isNorth ? sales.north : sales.south).add(seat);
  }

  /** NAME (schedule | sell) */
  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Sales sales = heap.root(arguments[0], Sales::new);
          Office office = new Office(sales);
          Heap.shareMonitors("office", office);
          var executor = heap.executor(arguments[0]);
          if (arguments[1].equals("schedule")) {
            var task = office.new Standby();
            Kit.say(
                "  Scheduled: "
                    + !executor.scheduleWithFixedDelay(task, 3000, 10, MILLISECONDS).isDone());
            return;
          }
          for (long end = Kit.after(15); System.nanoTime() < end; Thread.sleep(1)) {
            office.sell(false);
          }
          long byTask = heap.snapshot(() -> sales.north.size());
          long twice =
              heap.snapshot(() -> sales.north.stream().filter(sales.south::contains).count());
          Kit.say("  " + twice + " of the task's " + byTask + " seats were sold twice");
          if (byTask == 0) {
            throw new IllegalStateException("the task never ran");
          }
          Kit.expect("no seat is sold twice", twice == 0);
        });
  }
}
