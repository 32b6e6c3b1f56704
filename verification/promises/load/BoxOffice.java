package promises.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.logging.Logger;

/** A service of one node. Its bodies of {@code atomically} may run on the holder of a train. */
final class BoxOffice {
  /** One request's own object, whose fields are not final. */
  static final class Form {
    long id;
    boolean undoes, prints;

    /** The run to schedule, or 0. */
    long run;

    int delayMillis;

    /** The caller's booking, whose lock it holds, or null. */
    Booking booking;
  }

  record Receipt(long count, long bookingCount, boolean coherent, int office) {}

  /** A short task on a hot lock, so its run may be shipped too. */
  record Expiry(long id, Cell train) implements Runnable {
    @Override
    public void run() {
      synchronized (train) {
        train.append(id);
      }
    }
  }

  /** Each write of this train also changes a concurrent map, which has its last two writes. */
  static final String LISTED = "train0";

  /** The train that tasks write. */
  static final String EXPIRING = "train1";

  static final Logger LOG = Logger.getLogger("promises.box-office");

  private final Heap heap = Load.heap;
  private final int office = Load.number;
  private final ScheduledExecutorService later = heap.executor("chores");
  private final Map<Long, Long> listing = World.thing("listing");
  private final Cell expiring = World.cell(EXPIRING);

  /** The limit may be null. */
  Receipt hold(Cell train, Form form, Duration limit) {
    Supplier<Receipt> body = () -> write(train, form);
    return limit == null
        ? heap.atomically(List.of(train), body)
        : heap.atomically(List.of(train), limit, body);
  }

  private Receipt write(Cell train, Form form) {
    long bookingCount = form.booking == null ? 0 : form.booking.append(form.id);
    long before = train.last, count = train.append(form.id);
    boolean coherent = train.look().coherent();
    if (train.key.equals(LISTED)) {
      if (count % 8 == 0) {
        coherent &= listing.getOrDefault(count - 1, 0L) == before;
      }
      listing.put(count, form.id);
      listing.remove(count - 2);
    }
    if (form.run != 0) {
      later.schedule(new Expiry(form.run, expiring), form.delayMillis, MILLISECONDS);
    }
    if (form.prints) {
      LOG.info(Long.toString(form.id));
    }
    if (form.undoes) {
      throw new Cell.Boom(0);
    }
    return new Receipt(count, bookingCount, coherent, office);
  }

  static boolean isListed(Cell train) {
    Map<Long, Long> listing = World.thing("listing");
    return listing.size() == Math.min(2, train.count)
        && listing.getOrDefault(train.count, 0L) == train.last;
  }
}
