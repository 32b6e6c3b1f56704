package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.loop;
import static promises.load.Load.slot;
import static promises.load.Load.stripes;

/** What never changes in an object: its identity hash and its final fields. */
final class Constants {
  static void start() {
    if (slot < Keys.WRITERS) {
      loop(
          "hashes",
          200,
          () -> {
            String key = Keys.pick("cold", "cold", "own", "hot", "explicit");
            noteHashes(key, World.cell(key));
          });
    }
    if (slot == 2 || slot == 3) {
      return;
    } // Their tiny caches may drop any copy.
    for (int stripe = 0; stripe < stripes; stripe++) {
      String key = Keys.solo(stripe, 9);
      Cell cell = World.cell(key);
      Cell.Part near = cell.near;
      loop(
          "final-" + key,
          200,
          () -> {
            long start = now();
            log("final", key, cell.key.equals(key) && cell.near == near, start, now());
          });
    }
  }

  static void noteHash(String name, Object object) {
    log("hash", name, System.identityHashCode(object), now());
  }

  static void noteHashes(String key, Cell cell) {
    log("hash", key, cell.hashCode(), now());
    noteHash(key + "/ring", cell.ring);
    noteHash(key + "/far", cell.far);
    noteHash(key + "/tail", cell.tail);
    if (cell.lock != null) {
      noteHash(key + "/lock", cell.lock);
    }
  }
}
