package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.heap;
import static promises.load.Load.sleep;
import static promises.load.Load.start;
import static promises.load.Load.stripes;

import io.oneheap.HeapException;
import io.oneheap.NodeStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import promises.load.World.Bell;
import promises.load.World.Parcel;
import promises.load.World.Sheet;
import promises.load.World.Shelf;
import promises.load.World.Tally;

/**
 * What the short-lived nodes do: read the whole heap, fill the store or a log, and remove roots.
 */
final class Audit {
  static String words(Collection<Long> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(" "));
  }

  static void readEverything() throws Exception {
    World.index(heap.root("world", World::new));
    ExecutorService pool = Executors.newFixedThreadPool(12);
    List<Future<?>> reads = new ArrayList<>();
    for (String key : Keys.all(stripes)) {
      reads.add(pool.submit(() -> readCell(key)));
    }
    for (Booking booking : Bookings.all().values()) {
      reads.add(pool.submit(() -> Bookings.audit(booking)));
    }
    for (Future<?> read : reads) {
      read.get();
    }
    for (String name : Tallies.NAMES) {
      log("total", name, Tallies.read(World.thing("counters"), name));
    }
    Additions.audit();
    Purses.audit();
    Seats.audit();
    Caches.audit();
    Chores.audit();
    log("total", FairTurns.PERMITS, World.<Semaphore>thing(FairTurns.PERMITS).availablePermits());
    for (int i = 0; i < Bells.RUNG; i++) {
      log("asked", 0, World.<Bell>thing("bell" + i).asked);
    }
    log("total", "tally", World.<Tally>thing("tally").count);
    for (int i = 0; i <= Setup.LARGE; i++) {
      log("total", "sheet" + i, World.<Sheet>thing("sheet" + i).read());
    }
    World.<Map<String, Long>>thing("entries").forEach((key, value) -> log("left", key, value));
    long start = now();
    List<Long> members = new ArrayList<>(World.<Map<Long, Long>>thing("members").keySet());
    log("scan", start, now(), words(members));
    for (String name : List.of("queue0", "queue1")) {
      for (Parcel parcel : World.<Queue<Parcel>>thing(name)) {
        log("left", name, parcel.id);
        open(parcel);
      }
    }
    for (int i = 0; i < Keys.WRITERS * stripes; i++) {
      Parcel parcel = World.<Shelf>thing("shelf" + i / stripes + "." + i % stripes).parcel;
      if (parcel != null) {
        open(parcel);
      }
    }
  }

  private static void open(Parcel parcel) {
    log(
        "holds",
        "intact",
        Parcel.isWhole(parcel, parcel.id, 2),
        now(),
        now(),
        "a stored parcel is damaged");
  }

  private static void readCell(String key) {
    Cell cell = World.cell(key);
    Constants.noteHashes(key, cell);
    Map<String, Long> counts = World.thing("counts");
    Writes.under(
        key,
        token -> {
          List<Long> ledger = Cell.ledger(cell);
          boolean coherent =
              cell.look().coherent()
                  && ledger.size() == cell.count
                  && (!key.startsWith("map") || counts.get(key) == cell.count)
                  && (!key.equals(BoxOffice.LISTED) || BoxOffice.isListed(cell))
                  && (!key.startsWith("volatile") || cell.published == cell.count);
          log("ledger", key, coherent, token, words(ledger));
          return key;
        });
  }

  /**
   * Keeps the stores at their capacity for a while, so that batches and their dependants are
   * refused.
   */
  static void fillStore() throws InterruptedException {
    Map<Integer, byte[]> hog = heap.root("hog", ConcurrentHashMap::new);
    AtomicInteger keys = new AtomicInteger(), refusals = new AtomicInteger();
    long limit = now() + 120_000_000;
    List<Thread> fillers = new ArrayList<>();
    for (int i = 0; i < 4 * stripes; i++) {
      fillers.add(
          start(
              "hog" + i,
              () -> {
                while (refusals.get() < 200 * stripes && now() < limit) {
                  try {
                    hog.put(keys.incrementAndGet(), new byte[400_000]);
                  } catch (HeapException e) {
                    refusals.incrementAndGet();
                    sleep(100);
                  }
                }
              }));
    }
    for (Thread filler : fillers) {
      filler.join();
    }
    for (; ; sleep(200)) {
      try {
        heap.removeRoot("hog");
        return;
      } catch (HeapException again) {
        System.err.println(again);
      }
    }
  }

  /** Lengthens a stripe's log until this process is stopped. */
  static void churn(String stripe) {
    World.index(heap.root("world", World::new));
    long[] ballast = World.thing("ballast" + stripe);
    for (long round = 1; ; round++) {
      synchronized (ballast) {
        Arrays.fill(ballast, round << 40);
      }
    }
  }

  /**
   * Changes one number of a 320 KB array under a lock that stays here, and then removes the roots.
   */
  static void measureAndFree(String[] roots) {
    World.index(heap.root("world", World::new));
    Sheet sheet = World.thing("sheet" + Setup.LARGE);
    NodeStatistics before = null;
    long start = now();
    for (int i = -10; i < 100; i++) {
      if (i == 0) {
        before = heap.statistics();
      }
      synchronized (sheet) {
        sheet.filling[500 + i]++;
      }
    }
    NodeStatistics after = heap.statistics();
    long bytes = (after.bytesSent() - before.bytesSent()) / 100,
        grants = after.grants() - before.grants();
    log(
        "holds",
        "deltas",
        bytes < 400,
        start,
        now(),
        bytes + " bytes for each change of one number");
    log("holds", "greedy", grants == 0, start, now(), grants + " grants for 100 uses of one lock");
    for (String root : roots) {
      heap.removeRoot(root);
    }
  }
}
