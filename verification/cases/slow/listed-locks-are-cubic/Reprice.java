package check;

import io.oneheap.Heap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes many seats in one atomic body, with their locks listed in the call or taken in the body.
 */
public class Reprice {
  static class Seat {
    long price;
  }

  static class Train {
    final List<Seat> seats = new ArrayList<>();

    Train(int count) {
      for (int i = 0; i < count; i++) {
        seats.add(new Seat());
      }
    }
  }

  /** Returns the processor time of the calling thread, in milliseconds. */
  static long reprice(Heap heap, int count, boolean lists) {
    Train train = heap.root("train " + count + lists, () -> new Train(count));
    List<Seat> seats = new ArrayList<>(train.seats);
    long start = System.nanoTime(),
        before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    heap.atomically(
        lists ? seats : List.of(train),
        () -> {
          for (Seat seat : seats) {
            synchronized (seat) {
              seat.price++;
            }
          }
        });
    long millis =
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1_000_000;
    Kit.say(
        count
            + " seats took "
            + (System.nanoTime() - start) / 1_000_000
            + " ms, and "
            + millis
            + " ms of processor time");
    return millis;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean lists = args[0].equals("listed");
          reprice(Heap.connect(), 100, lists);
          long small = reprice(Heap.connect(), 600, lists),
              large = reprice(Heap.connect(), 2400, lists);
          Kit.expect(
              "four times the locks take at most eight times the work, or under 2 s of it",
              large <= Math.max(8 * small, 2000));
        });
  }
}
