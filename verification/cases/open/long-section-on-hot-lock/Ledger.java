package check;

import io.oneheap.Heap;

/**
 * Tills keep a ledger's lock hot. Another node calls a synchronized method that computes for about
 * five seconds.
 */
public final class Ledger {
  long entries;
  long seal;

  synchronized void add() {
    entries++;
  }

  synchronized long close(long rounds) {
    return seal = stir(entries, rounds);
  }

  static long stir(long value, long rounds) {
    for (long round = 0; round < rounds; round++) {
      value = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L + round;
    }
    return value;
  }

  /** Goes by the fastest of several tries, so a busy machine makes the method no shorter. */
  static long roundsIn(int seconds) {
    long best = Long.MAX_VALUE, sum = 0;
    for (int attempt = 0; attempt < 12; attempt++) {
      long start = System.nanoTime();
      sum += stir(start, 50_000_000);
      best = Math.min(best, System.nanoTime() - start);
    }
    return (long) (50_000_000 * (seconds * 1e9 / best)) + (sum & 1);
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Ledger ledger = Kit.root(arguments[1], Ledger::new);
          if (arguments[0].equals("till")) {
            // Requests keep arriving while others wait, as they do at a web server.
            for (int request = 0; ; request++) {
              boolean reports = request % 10 == 9;
              Kit.start(
                  () -> {
                    ledger.add();
                    if (reports) {
                      Kit.say("saved");
                    }
                    return null;
                  });
              Thread.sleep(50);
            }
          }
          long rounds = roundsIn(5), start = System.nanoTime();
          Object outcome =
              Kit.outcome(Integer.getInteger("patience", 30), () -> ledger.close(rounds));
          Kit.say(
              "outcome "
                  + outcome
                  + " after "
                  + (System.nanoTime() - start) / 1_000_000
                  + " ms and "
                  + Heap.connect().statistics().callsSent()
                  + " offers");
          Kit.expect("a method of 5 s returns within 30 s", outcome instanceof Long);
        });
  }
}
