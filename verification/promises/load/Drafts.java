package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.caught;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.Step;
import static promises.load.Load.attempt;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** A block sets a mark and clears it again. Its task must see the mark, and no other thread may. */
final class Drafts {
  private record Signal(String key, long id) {}

  private static final ExecutorService pool = Executors.newFixedThreadPool(2);
  private static volatile Signal signal;

  static void start() {
    loop("drafter", 60, Drafts::draft);
    loop("stranger", 20, Drafts::readUntold);
    Signal[] last = {null};
    loop(
        "stranger-told",
        0,
        () -> {
          Signal heard = signal;
          if (heard == last[0]) {
            sleep(2);
          } else {
            readTold(last[0] = heard);
          }
        });
  }

  private static String pickKey() {
    return "drafted" + (random(5) == 0 ? random(Keys.WRITERS) : slot);
  }

  private static void draft() {
    String key = pickKey();
    Cell cell = World.cell(key);
    long id = begin("draft", key);
    ok(
        id,
        Writes.under(
            key,
            token -> {
              String result = Writes.append(key, id, token);
              long from = now();
              cell.far.mark = id;
              if (random(2) == 0) {
                signal = new Signal(key, id);
                Section.signals();
              }
              if (random(4) == 0) {
                readInTask(cell, id);
              }
              sleep(6);
              cell.far.mark = 0;
              log("marked", key, from, now());
              return result;
            }));
  }

  private static void readInTask(Cell cell, long id) {
    long start = now();
    FutureTask<Long> task = new FutureTask<>(() -> cell.far.mark);
    new Thread(task).start();
    try {
      log("holds", "tasks", task.get() == id, start, now(), "a task missed the mark of " + id);
    } catch (ExecutionException | InterruptedException e) {
      caught(e.getCause(), start, "pool", 0);
    }
  }

  private static void readUntold() throws Exception {
    String key = pickKey();
    Cell cell = World.cell(key);
    Step read =
        () -> {
          long start = now();
          log("mark", key, cell.far.mark, start, now(), 0, 0);
        };
    if (random(2) == 0) {
      read.run();
    } else {
      pool.submit(() -> attempt("stranger", read)).get();
    }
  }

  private static void readTold(Signal heard) {
    Cell cell = World.cell(heard.key);
    long start = now(), mark = cell.far.mark, count = cell.count;
    log("mark", heard.key, mark, start, now(), heard.id, count);
  }
}
