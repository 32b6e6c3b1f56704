package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.caught;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Keys.pick;
import static promises.load.Load.attempt;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.World.cell;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;

/** Work that the holder of a lock hands to a pool. */
final class Tasks {
  private static final ExecutorService pool = Executors.newCachedThreadPool();

  static void start() {
    loop(
        "parent",
        30,
        () -> {
          switch (random(4)) {
            case 0 -> withWritingTask(pick("own", "roam", "cold"), pick("own", "roam", "named"));
            case 1 ->
                pool.submit(
                        () -> attempt("pool", () -> Reads.read(pick("own"), true, look -> true)))
                    .get();
            default -> withReadingTask(pick(Writes.OUTER));
          }
        });
  }

  /** The task must see its parent's unpublished write. */
  static void withReadingTask(String key) {
    Cell cell = cell(key);
    long start = now(), id = begin("write", key);
    long[] seen = {0};
    String result =
        Writes.under(
            key,
            token -> {
              String written = Writes.append(key, id, token);
              LongSupplier read = () -> cell.far.count == cell.count ? cell.last : -1;
              try {
                seen[0] =
                    (random(2) == 0
                            ? pool.submit(read::getAsLong)
                            : CompletableFuture.supplyAsync(read::getAsLong, pool))
                        .get();
              } catch (ExecutionException | InterruptedException e) {
                caught(e.getCause(), start, "pool", 0);
              }
              return written;
            });
    Writes.saved(id, result);
    if (seen[0] != 0) {
      log("holds", "tasks", seen[0] == id, start, now(), "a task of " + id + " saw " + seen[0]);
    }
  }

  /**
   * The task reads its parent's write and then writes, so it may be saved only if the parent is.
   */
  private static void withWritingTask(String key, String other) throws Exception {
    Cell cell = cell(key);
    long id = begin("write", key);
    Future<?>[] task = {null};
    String result =
        Writes.under(
            key,
            token -> {
              String written = Writes.append(key, id, token);
              log("task-begun", id);
              task[0] =
                  pool.submit(
                      () -> {
                        attempt("pool", () -> writeAfter(cell, id, other));
                        log("task-ended", id, now());
                      });
              sleep(random(4));
              return written;
            });
    Writes.saved(id, result);
    task[0].get();
  }

  private static void writeAfter(Cell cell, long parent, String key) {
    if (cell.last != parent) {
      return;
    }
    long id = begin("task", key, parent);
    ok(id, Writes.under(key, token -> Writes.append(key, id, token)));
  }
}
