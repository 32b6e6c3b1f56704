package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.random;
import static promises.load.Load.slot;
import static promises.load.Load.steadyLoop;
import static promises.load.Load.stripes;
import static promises.load.Moments.shuffled;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Fares change every few seconds, and are read all the time with no lock, beside busy cells of
 * other stripes. Each change has a notice, in its batch or right after it.
 */
final class Fares {
  static final int FARES = 4, NOTICES = 2;

  /** Every read that finds a change is recorded, but few of the others. */
  private static long lastSum;

  /** What a node reads in one call. Its bystanders' cells bring each stripe's latest stamps. */
  static List<String> board(int node, int stripes) {
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < NOTICES; i++) {
      keys.add("notice" + i);
    }
    for (int i = 0; i < FARES; i++) {
      keys.add("fare" + i);
    }
    for (int stripe = 0; stripe < stripes; stripe++) {
      keys.add(Keys.solo(stripe, node));
    }
    return keys;
  }

  static void start() {
    steadyLoop("fare-reader", 12, Fares::read);
    steadyLoop(
        "fare-writer",
        100,
        () -> {
          if (random(40) == 0) {
            change("fare" + random(FARES), "notice" + random(NOTICES));
          }
        });
  }

  private static void change(String fare, String notice) {
    if (random(2) == 0) {
      Writes.nested(fare, notice);
    } else {
      Writes.write(fare);
      Writes.write(notice);
    }
  }

  /** One busy cell comes first, so that it is the fares whose reads wait for their stripes. */
  private static void read() {
    if (random(40) == 0) {
      Reads.read("notice" + random(NOTICES), false, look -> true);
      return;
    }
    int quiet = NOTICES + FARES;
    int[] order =
        IntStream.concat(IntStream.of(quiet + random(stripes)), IntStream.of(shuffled(quiet)))
            .toArray();
    World.Group board = World.thing("board" + slot);
    long start = now();
    long[] counts = board.counts(order);
    long end = now(), sum = Arrays.stream(counts, 0, quiet).sum();
    if (sum != lastSum || random(10) == 0) {
      List<String> keys = board(slot, stripes);
      StringJoiner cut = new StringJoiner(",");
      for (int i : order) {
        cut.add(keys.get(i) + ":" + counts[i] + ":true");
      }
      log("cut", "call", start, end, cut);
    }
    lastSum = sum;
  }
}
