package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.attempt;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.number;
import static promises.load.Load.random;
import static promises.load.Load.slot;
import static promises.load.Load.stripes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads of many cells as one moment, and the sheets: wide and large batches. */
final class Moments {
  private static final Semaphore latecomers = new Semaphore(30);

  static void start() {
    World.Group wide = World.thing("wide");
    int size = wide.cells.size();
    loop("call", 40, () -> cut("call", () -> wide.read(shuffled(size))));
    loop(
        "snapshot",
        120,
        () ->
            cut(
                "snapshot",
                () ->
                    heap.snapshot(
                        () -> random(3) == 0 ? inParallel(wide) : wide.read(shuffled(size)))));
    loop("latecomer", 300, Moments::latecomer);
    loop("sheet", 15, () -> advance(random(10) == 0 ? random(Keys.WRITERS) : slot));
    loop("sheet-reader", 40, () -> readSheet(random(Keys.WRITERS)));
    loop("neighbour", 15, () -> Writes.write(Keys.side((slot + 1) % Keys.WRITERS, slot % stripes)));
    if (slot < 3) {
      loop(
          "large",
          2500,
          () -> {
            if (random(2) == 0) {
              advance(Setup.LARGE);
            } else {
              readSheet(Setup.LARGE);
            }
          });
    }
  }

  private static String inParallel(World.Group group) {
    return group.cells.parallelStream().map(Cell::describe).collect(Collectors.joining(","));
  }

  static int[] shuffled(int size) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(order, new Random(random(1 << 30)));
    return order.stream().mapToInt(i -> i).toArray();
  }

  /** One time in four, the read is made under a lock that guards none of its cells. */
  private static void cut(String how, Supplier<String> read) {
    long start = now();
    boolean locked = random(4) == 0;
    String cut = locked ? Writes.under("roam" + (8 + slot), token -> read.get()) : read.get();
    log("cut", locked ? how + "-locked" : how, start, now(), cut);
  }

  /**
   * A new thread's call, so that some moments open deep in an outage, when all the loops are
   * stalled.
   */
  private static void latecomer() {
    if (!latecomers.tryAcquire()) {
      return;
    }
    World.Group solos = World.thing("solos" + random(stripes));
    Load.start(
        "late",
        () -> {
          attempt(
              "late",
              () -> {
                long start = now();
                String cut = solos.read(IntStream.range(0, stripes).toArray());
                log("cut", "call", start, now(), cut);
              });
          latecomers.release();
        });
  }

  private static void advance(int number) {
    World.Sheet sheet = World.thing("sheet" + number);
    long id = begin("add", "sheet" + number), version;
    if (number == Setup.LARGE && random(2) == 0) {
      List<Object> locks = new ArrayList<>(sheet.parts.subList(100, 200));
      locks.add(sheet);
      version = heap.atomically(locks, sheet::advance);
    } else {
      synchronized (sheet) {
        version = sheet.advance();
      }
    }
    ok(id, version);
  }

  private static void readSheet(int number) {
    String name = "sheet" + number;
    World.Sheet sheet = World.thing(name);
    long start = now(), version;
    int dice = random(10);
    if (dice == 0) {
      synchronized (sheet) {
        version = sheet.read();
      }
      log("count", name, version, start, now());
    } else if (dice < 5) {
      log(
          "holds",
          "moment",
          sheet.read() >= 0,
          start,
          now(),
          "one call saw two versions of " + name);
    } else {
      sweep(name, new ArrayList<>(sheet.parts));
    }
  }

  /** Single reads outside any call, in any order, must never go back to an earlier batch. */
  private static void sweep(String name, List<Cell.Part> parts) {
    long start = now(), seen = 0;
    boolean rose = true;
    for (int i = 0; i % 32 != 0 || now() - start < 1500; i++) {
      long version = parts.get(random(parts.size())).version;
      rose &= version >= seen;
      seen = Math.max(seen, version);
    }
    log(
        "holds",
        "whole",
        rose,
        start,
        now(),
        "unlocked reads saw a batch of " + name + ", and then not");
  }
}
