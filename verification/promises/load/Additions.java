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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Blocks with an addition between two writes. Its result is unused, so all three are one batch. */
final class Additions {
  static final int BANKS = 6;

  /** Its cell's count, its addition's total and {@code after} are always equal. */
  static final class Bank {
    final Cell cell;

    /** An atomic, an adder or an unbounded queue. */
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
      } else {
        ((Queue<Long>) counter).add(id);
      }
      after++;
      return count;
    }

    List<Long> counts() {
      long added =
          counter instanceof Number number ? number.longValue() : ((Queue<?>) counter).size();
      return List.of(cell.count, added, after);
    }
  }

  static Object newCounter(int bank) {
    return switch (bank % 3) {
      case 0 -> new AtomicLong();
      case 1 -> new LongAdder();
      default -> bank < 3 ? new LinkedBlockingQueue<Long>() : new ConcurrentLinkedQueue<Long>();
    };
  }

  static void start() {
    loop("addition", 40, Additions::pay);
    loop("addition-reader", 150, () -> compare(random(BANKS), random(2) == 0));
  }

  private static void pay() {
    String key = Keys.pick("banked");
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
