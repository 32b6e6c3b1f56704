package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.now;
import static promises.load.Load.random;

import java.util.function.LongFunction;

/**
 * On each stripe, a lock that all nodes take in turn. Its cell lies wholly on that stripe, so it
 * can pass on before its batches are saved.
 */
final class Relays {
  static void start() {
    for (int stripe = 0; stripe < Load.stripes; stripe++) {
      String key = Keys.relay(stripe);
      Load.steadyLoop(key, 1, () -> takeTurn(key));
    }
    Load.steadyLoop(
        "relay-peek", 20, () -> Reads.read(Keys.relay(random(Load.stripes)), true, look -> true));
  }

  /** A turn that writes nothing can wait or throw only for what it has read. */
  private static void takeTurn(String key) {
    int period = 40 + 20 * Load.stripes;
    Load.sleep(period - (int) (now() / 1000 % period)); // So that all nodes ask together.
    if (random(4) == 0) {
      long start = now();
      Reads.record("fresh", key, under(key, token -> World.cell(key).look()), start, 0, 0);
    } else {
      long id = begin("write", key);
      Writes.saved(id, under(key, token -> Writes.append(key, id, token)));
    }
  }

  /** If the section throws, the record gets the last write that it had seen. */
  private static <T> T under(String key, LongFunction<T> body) {
    long[] seen = {0};
    try {
      return Writes.under(
          key,
          token -> {
            seen[0] = World.cell(key).last;
            return body.apply(token);
          });
    } catch (RuntimeException e) {
      Journal.log("had-seen", seen[0]);
      throw e;
    }
  }
}
