package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.heap;
import static promises.load.Load.loop;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Watches busy cells, and cold ones, on which no later change would hide a missed call. */
final class Watches {
  static void start() {
    Queue<String> unwatched = new ArrayDeque<>(List.of("hot1", "roam11", "explicit5", "rw7"));
    for (int i = 20; i < 60; i++) {
      unwatched.add("cold" + i);
    }
    loop(
        "watch",
        100,
        () -> {
          if (!unwatched.isEmpty()) {
            watch(unwatched.element());
            unwatched.remove();
          }
        });
  }

  private static void watch(String key) {
    Cell cell = World.cell(key);
    heap.watch(
        cell,
        () -> {
          long start = now(), count = cell.count;
          log("told", key, count, start, now());
        });
    log("watching", key, now());
  }
}
