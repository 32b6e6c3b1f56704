package promises.load;

import static promises.load.Journal.log;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.slot;

import java.util.Map;
import promises.load.World.Tally;

/**
 * Each second, each node gets a new purse and counts in it under the purse's own lock. Now and then
 * a thread of any node counts there under another. One of the two may be refused, but none is lost.
 */
final class Purses {
  static final class Purse {
    final Tally tally = new Tally();
  }

  static void start() {
    loop("wrong-purse-owner", 30, () -> increment(slot, null));
    Object lock = World.thing("wrong" + slot + 2);
    loop("wrong-purse-guest", 400, () -> increment(random(Keys.WRITERS), lock));
  }

  private static Map<Integer, Purse> all() {
    return World.thing("purses");
  }

  private static void increment(int owner, Object wrongLock) {
    int index = Bookings.newest() / Keys.WRITERS * Keys.WRITERS + owner;
    Purse purse = all().computeIfAbsent(index, none -> new Purse());
    Tallies.incrementUnder(wrongLock == null ? purse : wrongLock, purse.tally, "tally" + index);
  }

  static void audit() {
    all().forEach((index, purse) -> log("total", "tally" + index, purse.tally.count));
  }
}
