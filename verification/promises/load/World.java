package promises.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** The one root. Setup places its pieces on chosen stripes, and never changes these maps again. */
final class World {
  final Map<String, Cell> cells = new HashMap<>();
  final Map<String, Object> things = new HashMap<>();

  /** A node's own index of the world, so that finding a piece needs no stripe. */
  private static final Map<String, Object> known = new ConcurrentHashMap<>();

  static void index(World world) {
    known.putAll(world.cells);
    known.putAll(world.things);
  }

  @SuppressWarnings("unchecked")
  static <T> T thing(String name) {
    return (T) known.get(name);
  }

  /** A cold cell is looked up in a concurrent map each time, so that the cache can drop it. */
  static Cell cell(String key) {
    return key.startsWith("cold") ? World.<Map<String, Cell>>thing("cold").get(key) : thing(key);
  }

  /** Cells on several stripes, to be read in one call. */
  static final class Group {
    final List<Cell> cells = new ArrayList<>();

    String read(int[] order) {
      StringJoiner cut = new StringJoiner(",");
      for (int i : order) {
        cut.add(cells.get(i).describe());
      }
      return cut.toString();
    }

    /** Reads just one object of each of these cells. The other cells' counts are -1. */
    long[] counts(int[] order) {
      long[] counts = new long[cells.size()];
      Arrays.fill(counts, -1);
      for (int i : order) {
        counts[i] = cells.get(i).count;
      }
      return counts;
    }
  }

  /** One batch, under the sheet's lock, gives all its parts and its filling one version. */
  static final class Sheet {
    long version;
    final List<Cell.Part> parts = new ArrayList<>();
    final long[] filling;

    Sheet(int filling) {
      this.filling = new long[filling];
    }

    long advance() {
      long next = ++version;
      for (Cell.Part part : parts) {
        part.version = next;
      }
      Arrays.fill(filling, next);
      return next;
    }

    /** The version, or -1 if the pieces disagree. */
    long read() {
      long seen = version;
      for (Cell.Part part : parts) {
        if (part.version != seen) {
          return -1;
        }
      }
      return filling[0] == seen && filling[filling.length - 1] == seen ? seen : -1;
    }
  }

  static final class Counters {
    final AtomicLong atomic = new AtomicLong();
    final LongAdder adder = new LongAdder();
    final CountDownLatch latch = new CountDownLatch(1 << 30);
    final Semaphore permits = new Semaphore(0);
    final Map<String, Long> synced = Collections.synchronizedMap(new HashMap<>());
    long unrelated;

    /** Reads inside a call whose moment is already open. */
    long readInCall(String name) {
      return unrelated + Tallies.read(this, name);
    }
  }

  static final class Tally {
    long count;
  }

  static final class Bell {
    long asked, rung;
    final ReentrantLock lock = new ReentrantLock();
    final Condition ready = lock.newCondition();

    @io.oneheap.Delegated
    synchronized long ring() {
      if (rung == asked) {
        return 0;
      }
      notifyAll();
      return rung = asked;
    }
  }

  static final class Ticket {
    final long id;
    long uses;

    Ticket(long id) {
      this.id = id;
    }
  }

  record Handed(long id, Ticket ticket) {}

  static final class Shelf {
    Ticket ticket;
    long ticketId;
    Parcel parcel;

    void show(Handed handed) {
      ticket = handed.ticket;
      ticketId = handed.id;
    }

    Handed shown() {
      return new Handed(ticketId, ticket);
    }
  }

  /** Some parcels keep their contents behind a concurrent map, and so on other stripes. */
  static final class Parcel {
    final long id;
    final long[] padding = new long[200];
    final Map<Long, Parcel> inside;

    Parcel(long id, int depth) {
      this.id = id;
      padding[199] = id;
      inside = depth == 2 && id % 4 == 0 ? new ConcurrentHashMap<>() : new HashMap<>();
      if (depth > 0) {
        inside.put(id, new Parcel(id, depth - 1));
      }
    }

    static boolean isWhole(Parcel parcel, long id, int depth) {
      return parcel != null
          && parcel.id == id
          && parcel.padding[199] == id
          && (depth == 0 || isWhole(parcel.inside.get(id), id, depth - 1));
    }
  }
}
