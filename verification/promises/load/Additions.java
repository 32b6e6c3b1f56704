package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.number;
import static promises.load.Load.random;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;

/**
 * Blocks with an addition, a set, a put or a volatile write between two writes. Its result is
 * unused, so all three are one batch.
 */
final class Additions {
  static final int KINDS = 6, BANKS = 2 * KINDS;

  static final class Latest {
    volatile long count;
  }

  /** Its cell's count, its addition's total and {@code after} are always equal. */
  static final class Bank {
    final Cell cell;

    /** An atomic, an adder, an unbounded queue, a concurrent map or a {@link Latest}. */
    final Object counter;

    long after;

    Bank(Cell cell, Object counter) {
      this.cell = cell;
      this.counter = counter;
    }

    @SuppressWarnings("unchecked")
    long pay(long id) {
      long count = cell.append(id);
      if (counter instanceof AtomicLong atomic) {
        atomic.incrementAndGet();
      } else if (counter instanceof LongAdder adder) {
        adder.increment();
      } else if (counter instanceof AtomicReference<?>) {
        ((AtomicReference<Long>) counter).set(count);
      } else if (counter instanceof Map<?, ?>) {
        ((Map<String, Long>) counter).put("count", count);
      } else if (counter instanceof Latest latest) {
        latest.count = count;
      } else {
        ((Queue<Long>) counter).add(id);
      }
      after++;
      return count;
    }

    List<Long> counts() {
      long added = added();
      return List.of(cell.count, added, after);
    }

    private long added() {
      if (counter instanceof AtomicReference<?> reference) {
        return (Long) reference.get();
      } else if (counter instanceof Map<?, ?> map) {
        return (Long) map.get("count");
      } else if (counter instanceof Latest latest) {
        return latest.count;
      }
      return counter instanceof Number number ? number.longValue() : ((Queue<?>) counter).size();
    }
  }

  static Object newCounter(int bank) {
    return switch (bank % KINDS) {
      case 0 -> new AtomicLong();
      case 1 -> new ConcurrentHashMap<>(Map.of("count", 0L));
      case 2 -> new LongAdder();
      case 3 -> new Latest();
      case 4 -> new AtomicReference<>(0L);
      default -> bank < KINDS ? new LinkedBlockingQueue<Long>() : new ConcurrentLinkedQueue<Long>();
    };
  }

  static void start() {
    loop("addition", 20, Additions::pay);
    loop("addition-reader", 75, () -> compare(random(BANKS), random(2) == 0));
  }

  private static void pay() {
    String key = "banked" + random(1 + random(2 * BANKS)) % BANKS;
    Bank bank = World.thing("bank-" + key);
    Cell cell = World.cell(key);
    long id = begin("addition", key);
    long count =
        random(2) == 0
            ? Writes.under(key, token -> bank.pay(id))
            : Section.around(() -> payAnywhere(cell, bank, id));
    ok(id, Writes.result(key, count));
  }

  private static long payAnywhere(Cell cell, Bank bank, long id) {
    synchronized (cell) {
      return bank.pay(id);
    }
  }

  private static void compare(int number, boolean locked) {
    String key = "banked" + number;
    Bank bank = World.thing("bank-" + key);
    long start = now();
    List<Long> counts =
        locked ? Writes.under(key, token -> bank.counts()) : heap.snapshot(bank::counts);
    log("bank", key, start, Audit.words(counts));
  }

  static void audit() {
    for (int i = 0; i < BANKS; i++) {
      compare(i, true);
      Bank bank = World.thing("bank-banked" + i);
      if (bank.counter instanceof Queue<?> receipts) {
        boolean same = new ArrayList<>(receipts).equals(Cell.ledger(bank.cell));
        log("holds", "additions", same, now(), now(), "queue " + i + " differs from its ledger");
      }
    }
  }
}
