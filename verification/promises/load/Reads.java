package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Keys.pick;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.World.cell;

import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads of one cell. A locked read is recorded only once its outermost release has returned. */
final class Reads {
  /** What a read found, and between which times it held its lock. */
  record Found(String mode, Cell.Look look, long entered, long left, Handoffs.Fact cause) {}

  static void start() {
    for (int i = 0; i < 2; i++) {
      loop("read" + i, 10, Reads::any);
    }
    for (String kind : Keys.SELDOM_KINDS) {
      probe(kind + Keys.SELDOM, false, kind.equals("roam") ? 200 : 8);
    }
    probe("roam" + Keys.SELDOM, true, 4);
    if (Load.slot < 2) {
      sweepColdCells();
    }
  }

  /** A large cache keeps these copies for minutes, so one whose change it missed stays stale. */
  private static void sweepColdCells() {
    int[] next = {0};
    Load.steadyLoop(
        "sweep",
        100,
        () -> {
          for (int i = 0; i < 8; i++) {
            read("cold" + next[0]++ % Keys.SIZES.get("cold"), random(20) > 0, look -> true);
          }
        });
  }

  private static void any() {
    String key =
        pick(
            "own",
            "own",
            "roam",
            "cold",
            "explicit",
            "named",
            "rw",
            "rw",
            "map",
            "volatile",
            "group");
    int dice = random(100);
    if (dice < 50) {
      read(key, false, look -> true);
    } else if (dice < 80) {
      read(random(3) == 0 ? pick("hot") : key, true, look -> true);
    } else if (dice < 90) {
      readLockInside(pick("own", "roam", "explicit"), pick("rw"));
    } else {
      insideReadLock(pick("rw"), pick("map", "hot"));
    }
  }

  static void record(String mode, String key, Cell.Look look, long start, long entered, long left) {
    log("read", mode, key, look.count(), look.last(), start, now(), entered, left, look.coherent());
  }

  private static void record(String key, Found found, long start) {
    record(found.mode, key, found.look, start, found.entered, found.left);
    if (found.cause != null) {
      sees("ordered", found.cause);
      Handoffs.learned(found.cause);
    } else if (!found.mode.equals("unlocked")) {
      Handoffs.learned(new Handoffs.Fact(key, found.look.count()));
    }
  }

  /** Reads with no lock a cell that this thread must see at this count, or later. */
  static void sees(String check, Handoffs.Fact fact) {
    Cell cell = cell(fact.key());
    long start = now(), seen = random(2) == 0 ? cell.count : cell.far.count;
    log("saw", check, fact.key(), fact.count(), seen, start, now());
  }

  private static Found inspect(String mode, Cell cell) {
    long entered = now();
    Cell.Look look = cell.look();
    if (!cell.key.endsWith("99")) {
      Writes.dawdle();
    }
    Handoffs.Fact cause =
        cell.causeKey == null ? null : new Handoffs.Fact(cell.causeKey, cell.causeCount);
    return new Found(mode, look, entered, now(), cause);
  }

  static <T> T under(Lock lock, Supplier<T> body) {
    return Section.around(() -> hold(lock, body));
  }

  private static <T> T hold(Lock lock, Supplier<T> body) {
    lock.lock();
    try {
      return body.get();
    } finally {
      lock.unlock();
    }
  }

  static Found locked(String key) {
    Cell cell = cell(key);
    return switch (Keys.kind(key)) {
      case "map" -> bare(World.<Map<String, Long>>thing("counts").get(key));
      case "volatile" -> bare(cell.published);
      case "rw" -> under(cell.readWrite.readLock(), () -> inspect("read-lock", cell));
      default -> Writes.under(key, token -> inspect("lock", cell));
    };
  }

  private static Found bare(long count) {
    return new Found("fresh", new Cell.Look(count, -1, true), 0, 0, null);
  }

  static void read(String key, boolean unlocked, Predicate<Cell.Look> isNews) {
    Cell cell = cell(key);
    long start = now();
    Found found =
        unlocked
            ? new Found("unlocked", new Cell.Look(-1, cell.last, true), 0, 0, null)
            : locked(key);
    if (isNews.test(found.look)) {
      record(key, found, start);
    }
  }

  /** A read lock inside a lock under which the thread may also write. */
  private static void readLockInside(String outer, String inner) {
    long start = now(), id = random(2) == 0 ? begin("write", outer) : 0;
    String[] result = {null};
    Found found =
        Writes.under(
            outer,
            token -> {
              if (id != 0) {
                result[0] = Writes.append(outer, id, token);
              }
              return locked(inner);
            });
    if (id != 0) {
      Writes.saved(id, result[0]);
    }
    record(inner, found, start);
  }

  /** Another lock, for reading or writing, inside a read lock. */
  private static void insideReadLock(String outer, String inner) {
    Cell cell = cell(outer);
    long start = now();
    Found[] found = {null, null};
    under(
        cell.readWrite.readLock(),
        () -> {
          if (random(2) == 0 && !inner.equals("hot0")) {
            Writes.write(inner);
          } else if (!inner.equals("hot0")) {
            found[1] = locked(inner);
          }
          return found[0] = inspect("read-lock", cell);
        });
    record(outer, found[0], start);
    if (found[1] != null) {
      record(inner, found[1], start);
    }
  }

  /**
   * Sits on a cached grant or copy that seldom changes, so it is at work when a pause or cut ends.
   */
  private static void probe(String key, boolean unlocked, int pauseMillis) {
    long[] last = new long[2];
    loop(
        "probe-" + key + (unlocked ? "-unlocked" : ""),
        pauseMillis,
        () ->
            read(
                key,
                unlocked,
                look -> {
                  long value = look.count() + look.last();
                  if (value == last[0] && now() - last[1] < 100_000) {
                    return false;
                  }
                  last[0] = value;
                  last[1] = now();
                  return true;
                }));
  }
}
