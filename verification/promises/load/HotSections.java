package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Journal.unknown;
import static promises.load.Keys.pick;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.World.cell;
import static promises.load.Writes.OUTER;
import static promises.load.Writes.result;
import static promises.load.Writes.saved;
import static promises.load.Writes.under;

import java.util.concurrent.locks.ReentrantLock;

/** Calls that may run on the holder of a hot lock. Their sections use nothing local to a node. */
final class HotSections {
  static void start() {
    for (int i = 0; i < 3; i++) {
      loop("hot" + i, 12, HotSections::any);
    }
  }

  private static void any() {
    int dice = random(100);
    String hot = pick("hot");
    if (dice < 15) {
      alone(hot, random(2) == 0);
    } else if (dice < 50) {
      carrying(pick(OUTER), hot);
    } else if (dice < 58) {
      carrying(pick(OUTER), "busy0");
    } else if (dice < 64) {
      withInnerLock(pick("own", "roam"));
    } else if (dice < 76) {
      alone(hot, true);
    } else if (dice < 88) {
      delegatedInside(pick(OUTER), hot);
    } else {
      look(hot);
    }
  }

  private static long append(String key, long id, boolean delegated) {
    Cell cell = cell(key);
    boolean boom = random(10) == 0;
    try {
      return delegated ? cell.delegatedAppend(id, boom) : cell.plainAppend(id, boom);
    } catch (Cell.Boom thrown) {
      return thrown.count;
    }
  }

  static void alone(String hot, boolean delegated) {
    long id = begin(delegated ? "delegated" : "shipped", hot);
    saved(id, result(hot, append(hot, id, delegated)));
    Reads.sees(delegated ? "delegated" : "shipped", Handoffs.lastWrite());
  }

  /**
   * The caller's unpublished write travels with the hot section, and it may write again afterwards.
   */
  private static void carrying(String outer, String hot) {
    Cell mine = cell(outer), shared = cell(hot);
    boolean inside = random(2) == 0;
    long id = begin("shipped", outer + "," + hot);
    long[] later = {0};
    String last =
        under(
            outer,
            token -> {
              long[] counts =
                  hot.equals("busy0")
                      ? underExplicitLock(mine, shared, id)
                      : inside
                          ? bothInside(mine, shared, id)
                          : new long[] {mine.append(id), append(hot, id, false)};
              saved(id, result(outer, counts[0]) + " " + result(hot, counts[1]));
              if (random(3) > 0) {
                return null;
              }
              later[0] = begin("write", outer, id);
              return Writes.append(outer, later[0], token);
            });
    if (last != null) {
      saved(later[0], last);
    }
    Reads.sees("shipped", Handoffs.lastWrite());
  }

  private static long[] bothInside(Cell mine, Cell hot, long id) {
    synchronized (hot) {
      return new long[] {mine.append(id), hot.append(id)};
    }
  }

  private static long[] underExplicitLock(Cell mine, Cell hot, long id) {
    long first = mine.append(id), second;
    ReentrantLock lock = hot.lock;
    lock.lock();
    try {
      second = hot.append(id);
    } finally {
      lock.unlock();
    }
    return new long[] {first, second};
  }

  /** The hot section takes a further lock, which its holder must get. */
  private static void withInnerLock(String outer) {
    Cell mine = cell(outer), first = cell("hot0"), second = cell("hot2");
    long id = begin("shipped", outer + ",hot0,hot2");
    under(
        outer,
        token -> {
          long count = mine.append(id);
          long[] counts = twoLocks(first, second, id);
          saved(
              id,
              result(outer, count)
                  + " "
                  + result("hot0", counts[0])
                  + " "
                  + result("hot2", counts[1]));
          return id;
        });
  }

  static long[] twoLocks(Cell first, Cell second, long id) {
    try {
      return nest(first, second, id);
    } catch (io.oneheap.HeapException e) {
      unknown(id, e); // The innermost release may have returned.
      throw e;
    }
  }

  private static long[] nest(Cell first, Cell second, long id) {
    synchronized (first) {
      long count = first.append(id);
      synchronized (second) {
        return new long[] {count, second.append(id)};
      }
    }
  }

  /** A write, a delegated call and another write, as three batches. */
  private static void delegatedInside(String outer, String hot) {
    long[] last = {0};
    String result =
        under(
            outer,
            token -> {
              long before = begin("write", outer);
              String first = Writes.append(outer, before, token);
              long call = begin("delegated", hot, before);
              long count = append(hot, call, true);
              ok(before, first);
              saved(call, result(hot, count));
              last[0] = begin("write", outer, call);
              return Writes.append(outer, last[0], token);
            });
    saved(last[0], result);
  }

  private static void look(String hot) {
    Cell cell = cell(hot);
    long start = now();
    Reads.record(
        "fresh", hot, random(2) == 0 ? cell.plainLook() : cell.delegatedLook(), start, 0, 0);
  }
}
