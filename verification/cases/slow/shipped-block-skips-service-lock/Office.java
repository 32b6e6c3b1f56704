package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;

/** A named service that sells each seat in one of two regions. A show refers to one node's. */
public final class Office {
  static final class Sales {
    final Set<Long> north = new HashSet<>();
    final Set<Long> south = new HashSet<>();
  }

  static final class Show {
    final Office office;
    int sold;

    Show(Office office) {
      this.office = office;
    }

    synchronized void book() {
      office.sell(true);
      sold++;
    }
  }

  private final Sales sales;

  Office(Sales sales) {
    this.sales = sales;
  }

  synchronized void sell(boolean isNorth) {
    long seat = sales.north.size() + sales.south.size();
    (isNorth ? sales.north : sales.south).add(seat);
  }

  public static void main(String[] args) {
    Kit.main(() -> run(args[0], args[1].equals("counter")));
  }

  static void run(String name, boolean hasCounter) throws Exception {
    Heap heap = Heap.connect();
    Sales sales = heap.root(name + " sales", Sales::new);
    Office own = new Office(sales);
    Heap.shareMonitors(name, own);
    Show show = heap.root(name + " show", () -> new Show(own));
    say("ready");
    Kit.await(name);
    long end = after(15);
    List<Future<?>> threads = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      threads.add(Kit.start(() -> repeat(end, 0, show::book)));
    }
    if (hasCounter) {
      repeat(end, 5, () -> own.sell(false));
    }
    for (Future<?> thread : threads) {
      thread.get();
    }
    long twice = heap.snapshot(() -> sales.north.stream().filter(sales.south::contains).count());
    say(twice + " of the show's " + heap.snapshot(() -> show.sold) + " seats were sold twice");
    expect("no seat is sold twice", twice == 0);
  }

  static boolean repeat(long end, int pauseMillis, Runnable sale) throws InterruptedException {
    while (System.nanoTime() < end) {
      sale.run();
      Thread.sleep(pauseMillis);
    }
    return true;
  }
}
