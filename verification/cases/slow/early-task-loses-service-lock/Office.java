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

  synchronized void sell(boolean isNorth) {
    long seat = sales.north.size() + sales.south.size();
    (isNorth ? sales.north : sales.south).add(seat);
  }

  public static void main(String[] args) {
    Kit.main(() -> run(args[0], args[1].equals("schedule")));
  }

  static void run(String first, boolean schedules) throws InterruptedException {
    Heap heap = Heap.connect();
    if (first.equals("executor")) {
      heap.executor(first);
    }
    Thread.sleep(4000); // The application makes its other services.
    Sales sales = heap.root(first, Sales::new);
    Office office = new Office(sales);
    Heap.shareMonitors("office", office);
    var executor = heap.executor(first);
    if (schedules) {
      var task = executor.scheduleWithFixedDelay(office.new Standby(), 1000, 10, MILLISECONDS);
      Kit.expect("the task is scheduled", !task.isDone());
      return;
    }
    for (long end = Kit.after(15); System.nanoTime() < end; Thread.sleep(1)) {
      office.sell(false);
    }
    long byTask = heap.snapshot(() -> sales.north.size());
    long twice = heap.snapshot(() -> sales.north.stream().filter(sales.south::contains).count());
    Kit.say(twice + " of the task's " + byTask + " seats were sold twice");
    if (byTask == 0) {
      throw new IllegalStateException("the task never ran");
    }
    Kit.expect("no seat is sold twice", twice == 0);
  }
}
