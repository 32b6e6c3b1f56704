package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.World.cell;
import static promises.load.Writes.result;

import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Renders lists of cells, whose {@code toString} is synchronized. A block that does more than write
 * is exposed, and may split a rendering that begins meanwhile. So the record has all such blocks.
 */
final class Renderings {
  /** All their blocks are exposed, and they are busy. */
  static final List<String> MIXED = List.of("roam2", "group0", "group1", "own6");

  /** Few of their blocks are exposed, so that few renderings run again. */
  static final List<String> SHOWN = List.of("shown0", "shown1", "shown2", "shown3");

  private static final Logger REPETITIONS = Logger.getLogger("io.oneheap.renderings");

  /** When the thread's rendering began, or last started again. */
  private static final ThreadLocal<Long> lastBegun = new ThreadLocal<>();

  static void start() {
    REPETITIONS.setLevel(Level.FINE);
    REPETITIONS.setFilter(
        repetition -> {
          lastBegun.set(now());
          return false;
        });
    loop("rendering", 150, () -> render("rendered"));
    loop("rendering-shown", 60, () -> render("shown"));
    loop("shown", 40, Renderings::writeTwo);
    loop("shown-exposed", 800, () -> Tasks.withReadingTask(SHOWN.get(random(SHOWN.size()))));
  }

  private static void render(String name) {
    World.Group group = World.thing(name);
    long start = now();
    lastBegun.set(start);
    String text = group.cells.toString();
    log("cut", "rendering", start, now(), text.replaceAll("[\\[\\] ]", ""), lastBegun.get());
  }

  private static void writeTwo() {
    int index = random(SHOWN.size() - 1);
    String outer = SHOWN.get(index),
        inner = SHOWN.get(index + 1 + random(SHOWN.size() - 1 - index));
    long id = begin("nested", outer + "," + inner);
    long[] counts = Section.around(() -> HotSections.twoLocks(cell(outer), cell(inner), id));
    Journal.ok(id, result(outer, counts[0]) + " " + result(inner, counts[1]));
  }

  /**
   * Notes that an exposed block may be inside this lock from now on. Gives 0 if none renders it.
   */
  static long enter(String key) {
    if (!MIXED.contains(key) && !SHOWN.contains(key)) {
      return 0;
    }
    long from = now();
    log("inside", key, from);
    return from;
  }

  static void leave(String key, long entered) {
    if (entered != 0) {
      log("outside", key, entered, now());
    }
  }
}
