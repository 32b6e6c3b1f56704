package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.random;
import static promises.load.Load.slot;
import static promises.load.Load.steadyLoop;

import java.util.ArrayList;
import java.util.List;

/**
 * Fares change every few seconds, and are read all the time with no lock, beside busy cells of
 * other stripes. Each change has a notice, in its batch or right after it.
 */
final class Fares {
  static final int FARES = 4, NOTICES = 2;

  /** What a node reads in one call. Its bystanders' cells bring each stripe's latest stamps. */
  static List<String> board(int node, int stripes) {
    List<String> keys = new ArrayList<>();
    for (int stripe = 0; stripe < stripes; stripe++) {
      keys.add(Keys.solo(stripe, node));
    }
    for (int i = 0; i < NOTICES; i++) {
      keys.add("notice" + i);
    }
    for (int i = 0; i < FARES; i++) {
      keys.add("fare" + i);
    }
    return keys;
  }

  static void start() {
    steadyLoop("fare-reader", 20, Fares::read);
    steadyLoop(
        "fare-writer",
        100,
        () -> {
          if (random(30) == 0) {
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

  private static void read() {
    if (random(10) == 0) {
      Reads.read("notice" + random(NOTICES), false, look -> true);
      return;
    }
    World.Group board = World.thing("board" + slot);
    long start = now();
    String cut = board.read(Moments.shuffled(Load.stripes + NOTICES + FARES));
    log("cut", "call", start, now(), cut);
  }
}
