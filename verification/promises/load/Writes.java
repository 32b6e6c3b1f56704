package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Keys.pick;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.World.cell;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.LongFunction;

/**
 * Writes that run on their own node. A result is key:count:entered:left:token, with 0 for unknown.
 */
final class Writes {
  static final String[] OUTER = {"own", "own", "roam", "cold", "explicit", "named", "rw"};

  static void start() {
    for (int i = 0; i < 3; i++) {
      loop("write" + i, 14, Writes::any);
    }
    loop("set-off", 20, Writes::setOffWork);
    loop("overflow", 900, Writes::overflow);
    loop("seldom", 300, () -> write(Keys.SELDOM_KINDS.get(random(4)) + Keys.SELDOM));
  }

  private static void any() {
    int dice = random(100);
    if (dice < 62) {
      write(
          pick(
              "own",
              "own",
              "own",
              "own",
              "roam",
              "roam",
              "cold",
              "cold",
              "cold",
              "explicit",
              "named",
              "rw",
              "map",
              "volatile"));
    } else if (dice < 66) {
      write("hot" + (1 + random(2)));
    } else if (dice < 84) {
      String inner = random(4) == 0 ? "hot2" : pick("rw");
      nested(pick("own", "own", "roam", "cold", "explicit", "named"), inner);
    } else {
      atomically();
    }
  }

  /**
   * Runs the body under the cell's lock, with its fencing token. Asking for that keeps it in place.
   */
  static <T> T under(String key, LongFunction<T> body) {
    long[] entered = {0};
    LongFunction<T> noted =
        token -> {
          entered[0] = Renderings.enter(key);
          return body.apply(token);
        };
    try {
      return Section.around(() -> hold(key, noted));
    } finally {
      Renderings.leave(key, entered[0]);
    }
  }

  private static <T> T hold(String key, LongFunction<T> body) {
    Cell cell = cell(key);
    Lock lock =
        switch (Keys.kind(key)) {
          case "explicit", "busy" -> cell.lock;
          case "rw" -> cell.readWrite.writeLock();
          case "named" -> heap.lock(key);
          default -> null;
        };
    if (lock == null) {
      synchronized (cell) {
        return body.apply(heap.fencingToken(cell));
      }
    }
    try {
      if (!(random(3) == 0
          && Journal.timed(() -> lock.tryLock() || lock.tryLock(1, TimeUnit.MILLISECONDS)))) {
        lock.lock();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    try {
      return body.apply(heap.fencingToken(lock));
    } finally {
      lock.unlock();
    }
  }

  static void dawdle() {
    if (random(30) == 0) {
      sleep(random(40) == 0 ? 80 : 2);
    }
  }

  static String append(String key, long id, long token) {
    long entered = now(), count = cell(key).append(id);
    dawdle();
    return key + ":" + count + ":" + entered + ":" + now() + ":" + token;
  }

  static String result(String key, long count) {
    return key + ":" + count + ":0:0:0";
  }

  /** Ends a write that has returned. */
  static void saved(long id, String result) {
    ok(id, result);
    String[] last = result.substring(result.lastIndexOf(' ') + 1).split(":");
    Handoffs.wrote(last[0], Long.parseLong(last[1]));
  }

  static void write(String key) {
    Cell cell = cell(key);
    long id = begin(key.startsWith("volatile") ? "addition" : "write", key);
    if (key.startsWith("map")) {
      saved(id, compute(key, id));
    } else if (key.startsWith("volatile")) {
      saved(
          id,
          under(
              key,
              token -> {
                String result = append(key, id, token);
                cell.published = cell.count;
                return result;
              }));
    } else {
      Handoffs.Fact cause = Handoffs.lastWrite();
      saved(
          id,
          under(
              key,
              token -> {
                if (cause != null) {
                  cell.causeKey = cause.key();
                  cell.causeCount = cause.count();
                }
                return append(key, id, token);
              }));
    }
  }

  private static String compute(String key, long id) {
    Map<String, Long> counts = World.thing("counts");
    Cell cell = cell(key);
    return result(
        key,
        random(2) == 0
            ? counts.compute(key, (same, count) -> next(cell, count, id))
            : counts.merge(key, -1L, (count, unused) -> next(cell, count, id)));
  }

  private static long next(Cell cell, long count, long id) {
    cell.append(id);
    return count + 1;
  }

  /** Two locks and one batch, which the inner release publishes. */
  static void nested(String outer, String inner) {
    long id = begin("nested", outer + "," + inner);
    under(
        outer,
        first -> {
          saved(
              id,
              under(inner, second -> append(outer, id, first) + " " + append(inner, id, second)));
          return id;
        });
  }

  private static void atomically() {
    int index = random(4);
    String from = "group" + index, to = "group" + (index + 1 + random(3)) % 4, entry = pick("map");
    boolean undo = random(4) == 0, wide = random(3) == 0;
    List<Cell> both = List.of(cell(from), cell(to));
    long id = begin("atomically", from + "," + to + (wide ? "," + entry + ",hot2" : ""));
    long enteredFrom = Renderings.enter(from), enteredTo = Renderings.enter(to);
    try {
      saved(
          id,
          heap.atomically(
              both,
              () -> {
                String result = append(from, id, 0);
                if (wide) {
                  result += " " + compute(entry, id);
                }
                if (wide) {
                  result += " " + result("hot2", cell("hot2").delegatedAppend(id, false));
                }
                result += " " + append(to, id, 0);
                if (undo) {
                  throw new Cell.Boom(0);
                }
                return result;
              }));
    } catch (Cell.Boom e) {
      failed(id, "undone");
    } finally {
      Renderings.leave(from, enteredFrom);
      Renderings.leave(to, enteredTo);
    }
  }

  /** It stays inside for long enough that most faults of its node meet it there. */
  private static void setOffWork() {
    String key = "cold" + random(Keys.SIZES.get("cold"));
    long id = begin("write", key);
    saved(
        id,
        under(
            key,
            token -> {
              String result = append(key, id, token);
              Section.setOffWork();
              sleep(200);
              return result;
            }));
  }

  private static void overflow() {
    String key = pick("deep");
    Cell cell = cell(key);
    long id = begin("overflow", key);
    String[] result = {null};
    try {
      synchronized (cell) {
        result[0] = append(key, id, heap.fencingToken(cell));
        descend(cell);
      }
    } catch (StackOverflowError expected) {
      saved(id, result[0]);
    }
  }

  private static long descend(Cell cell) {
    synchronized (cell) {
      return descend(cell) + cell.count;
    }
  }
}
