package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Keys.pick;
import static promises.load.Load.loop;
import static promises.load.Load.number;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;
import static promises.load.World.cell;

import io.oneheap.HeapException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Explicit locks: tryLock, downgrades, an unlock that an exception skips, and what a lock passes
 * on.
 */
final class Locks {
  static void start() {
    loop(
        "try-own",
        30,
        () -> {
          if (random(2) == 0) {
            holdThenTry(slot);
          } else {
            tryInside(slot);
          }
        });
    loop("try-outer", 150, () -> holdThenTry(Keys.WRITERS));
    loop("try-inner", 100, () -> tryInside(Keys.WRITERS + 1));
    loop(
        "downgrade",
        30,
        () ->
            Section.around(
                () -> {
                  downgrade();
                  return null;
                }));
    loop("unlock", 2, Locks::unlockFromField);
    loop("poach", 500, Locks::poach);
    for (int i = 0; i < 2; i++) {
      loop("gate" + i, 30, Locks::passGate);
      Load.steadyLoop("newcomer" + i, 40, Locks::takeNewLock);
    }
  }

  /**
   * All nodes draw from a few names, which move on with the time. So a new active is soon asked
   * both for locks that nobody has, and for those that a missing node has just been granted.
   */
  private static void takeNewLock() {
    String name = "new" + (now() / 50_000 + random(8));
    Lock lock = Load.heap.lock(name);
    long[] held =
        Reads.under(
            lock,
            () -> {
              long token = Load.heap.fencingToken(lock), entered = now();
              sleep(random(10));
              return new long[] {entered, now(), token};
            });
    log("passed", name, held[0], held[1], held[2]);
  }

  /** Often holds the lock first, around another lock, and then tries to take it for writing. */
  private static void holdThenTry(int number) {
    String name = "tried" + number;
    ReentrantReadWriteLock both = World.thing(name);
    Lock write = both.writeLock();
    if (random(4) > 0) {
      long start = now();
      String inner = pick("own", "own", "rw", "map");
      boolean reading = random(2) == 0, writing = random(3) == 0;
      try {
        Reads.under(
            reading ? both.readLock() : write,
            () -> {
              if (writing) {
                Writes.write(inner);
              } else {
                Reads.locked(inner);
              }
              return inner;
            });
      } finally {
        log(
            "tried",
            name,
            true,
            start,
            now(),
            (reading ? "read-" : "write-") + (writing ? "wrote-" : "") + inner);
      }
    }
    tryOnce(name, write);
  }

  /** The same inside another lock, which may have put the thread behind an unsaved batch. */
  private static void tryInside(int number) {
    String name = "tried" + number, outer = "own" + (slot * 2);
    ReentrantReadWriteLock both = World.thing(name);
    Writes.under(
        outer,
        token -> {
          long start = now(), count = cell(outer).count;
          boolean reading = random(2) == 0;
          try {
            Reads.under(reading ? both.readLock() : both.writeLock(), () -> count);
          } finally {
            log(
                "tried",
                name,
                true,
                start,
                now(),
                (reading ? "read" : "write") + "-inside-" + outer);
          }
          tryOnce(name, both.writeLock());
          return count;
        });
  }

  private static void tryOnce(String name, Lock write) {
    long start = now();
    boolean got = Journal.timed(write::tryLock);
    if (got) {
      write.unlock();
    }
    log("tried", name, got, start, now(), "try");
  }

  private static void downgrade() {
    String key = random(10) == 0 ? pick("rw") : "rw1" + slot;
    Cell cell = cell(key);
    ReentrantReadWriteLock both = cell.readWrite;
    Lock write = both.writeLock(), read = both.readLock();
    long id = begin("write", key);
    boolean reading = false;
    String result;
    write.lock();
    try {
      try {
        result = Writes.append(key, id, 0);
        read.lock();
        reading = true;
      } finally {
        write.unlock();
      }
      Writes.saved(id, result);
      long start = now(), holds = both.getReadHoldCount();
      Cell.Look look = cell.look();
      long left = now();
      reading = false;
      read.unlock();
      Reads.record("read-lock", key, look, start, start, left);
      log(
          "holds",
          "downgrade",
          holds == 1 && look.last() == id,
          start,
          now(),
          "lost the read lock of " + key);
    } finally {
      if (reading) {
        read.unlock();
      }
    }
  }

  /** The JDK's idiom reads the field again to unlock, and that read may throw. */
  private static void unlockFromField() {
    World.Bell bell = World.thing("bell" + (Bells.RUNG + slot));
    ReentrantLock lock = bell.lock;
    long start = now();
    try {
      lockAndPause(bell);
    } catch (HeapException e) {
      log(
          "holds",
          "unlocks",
          !lock.isHeldByCurrentThread(),
          start,
          now(),
          "still held after " + e.getClass());
      throw e;
    }
  }

  private static void lockAndPause(World.Bell bell) {
    bell.lock.lock();
    try {
      sleep(400);
      bell.asked++;
    } finally {
      bell.lock.unlock();
    }
  }

  /** Asks for the lock that the next node holds nearly all the time, and for no other. */
  private static void poach() {
    String name = "bell" + (Bells.RUNG + (slot + 1) % Keys.WRITERS);
    Lock lock = World.<World.Bell>thing(name).lock;
    long id = begin("poach", name);
    lock.lock();
    lock.unlock();
    ok(id, 0);
  }

  /** Reads a cell that the gate does not guard. The gate's next holder must see no less. */
  private static void passGate() {
    int number = random(Setup.GATES);
    ReentrantReadWriteLock gate = World.thing("gate" + number);
    String key = new String[] {"hot1", "own1", "own2", "rw1"}[(number + random(2)) % 4];
    Cell cell = cell(key);
    boolean reading = random(2) == 0, innerLock = random(3) == 0;
    long[] seen =
        Reads.under(
            reading ? gate.readLock() : gate.writeLock(),
            () -> {
              long entered = now(),
                  count = innerLock ? Reads.locked(key).look().count() : cell.far.count;
              return new long[] {count, entered, now()};
            });
    log("gate", "gate" + number, reading, key, seen[0], seen[1], seen[2], innerLock);
  }
}
