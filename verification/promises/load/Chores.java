package promises.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Keys.pick;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.World.cell;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;

/**
 * Tasks of the shared executor. Each run is a call of its own that appends to ledgers. It is
 * recorded before it is scheduled, and never gets an answer.
 */
final class Chores {
  private static final int[] DELAYS = {0, 0, 50, 500, 2500, 3500, 8000, 14_000};
  private static final int SLOTS = 16;

  /** Returns its place in the first cell's ledger. The second cell may be null. */
  record Chore(long id, Cell first, Cell second, boolean fails) implements Callable<Long> {
    @Override
    public Long call() {
      log("ran", id, now());
      long place = first.plainAppend(id, false);
      Writes.dawdle();
      if (second != null) {
        second.plainAppend(id, false);
      }
      if (fails) {
        throw new Cell.Boom(0);
      }
      return place;
    }
  }

  /** Cancels itself in its last run. A further run would append that one's id again. */
  static final class Round implements Runnable {
    final Cell cell;
    final long[] ids = new long[3];
    int runs;
    Future<?> future;

    Round(Cell cell) {
      this.cell = cell;
    }

    @Override
    public void run() {
      long start = now();
      synchronized (cell) {
        long id = ids[Math.min(runs++, ids.length - 1)];
        log("ran", id, start);
        cell.append(id);
        if (runs == ids.length) {
          future.cancel(false);
        }
      }
    }
  }

  record Stored(long id, Future<Long> future) {}

  static void start() {
    loop(
        "chore",
        200,
        () -> {
          switch (random(8)) {
            case 0 -> scheduleRound();
            case 1 -> scheduleAlone();
            case 2, 3 -> scheduleInBlock();
            default -> scheduleAndStore();
          }
        });
    loop("chore-future", 300, Chores::useFuture);
  }

  private static ScheduledExecutorService executor() {
    return heap.executor("chores");
  }

  private static Map<Integer, Stored> futures() {
    return World.thing("futures");
  }

  static long announce(long scheduling, String keys, int delay, boolean fails, long after) {
    long id = Journal.announce("run", keys, after);
    log("due", id, now() + delay * 1000L, fails, scheduling);
    return id;
  }

  private static Chore newChore(long scheduling, int delay, long after) {
    String key = anyTarget();
    boolean wide = random(4) == 0, fails = random(20) == 0;
    long id = announce(scheduling, wide ? key + ",hot2" : key, delay, fails, after);
    return new Chore(id, cell(key), wide ? cell("hot2") : null, fails);
  }

  /** No rendering has these cells, since the record cannot say when a run's locks come free. */
  private static String anyTarget() {
    return "roam" + (3 + random(1 + random(9)));
  }

  static int anyDelay() {
    return DELAYS[random(DELAYS.length)];
  }

  private static void scheduleAlone() {
    long id = begin("schedule", "chores");
    int delay = anyDelay();
    executor().schedule(newChore(id, delay, 0), delay, MILLISECONDS);
    ok(id, 0);
  }

  private static void scheduleInBlock() {
    ScheduledExecutorService executor = executor();
    String key = pick("own");
    long id = begin("write", key);
    int delay = anyDelay();
    Chore chore = newChore(id, delay, id);
    Writes.under(
        key,
        token -> {
          String result = Writes.append(key, id, token);
          executor.schedule(chore, delay, MILLISECONDS); // A release.
          Writes.saved(id, result);
          return result;
        });
  }

  private static void scheduleAndStore() {
    ScheduledExecutorService executor = executor();
    String key = pick("own");
    long id = begin("atomically", key);
    int delay = anyDelay();
    Chore chore = newChore(id, delay, id);
    writeWith(
        key,
        id,
        () -> {
          Future<Long> future = executor.schedule(chore, delay, MILLISECONDS);
          futures().put(random(SLOTS), new Stored(chore.id, future));
        });
  }

  private static void scheduleRound() {
    ScheduledExecutorService executor = executor();
    String key = pick("own");
    long id = begin("atomically", key), after = id;
    int period = 1 + random(3500);
    String target = anyTarget();
    Round round = new Round(cell(target));
    for (int i = 0; i < round.ids.length; i++) {
      round.ids[i] = after = announce(id, target, (i + 1) * period, false, after);
    }
    writeWith(
        key,
        id,
        () ->
            round.future =
                random(2) == 0
                    ? executor.scheduleAtFixedRate(round, period, period, MILLISECONDS)
                    : executor.scheduleWithFixedDelay(round, period, period, MILLISECONDS));
  }

  /** One atomic body writes and schedules. Some are undone. */
  private static void writeWith(String key, long id, Runnable scheduling) {
    long entered = Renderings.enter(key);
    try {
      Writes.saved(
          id,
          heap.atomically(
              List.of(cell(key)),
              () -> {
                scheduling.run();
                return orUndo(Writes.append(key, id, 0));
              }));
    } catch (Cell.Boom e) {
      failed(id, "undone");
    } finally {
      Renderings.leave(key, entered);
    }
  }

  private static <T> T orUndo(T result) {
    if (random(6) == 0) {
      throw new Cell.Boom(0);
    }
    return result;
  }

  /** Most of the stored futures are other nodes'. */
  private static void useFuture() throws InterruptedException {
    Stored stored = futures().get(random(SLOTS));
    if (stored == null) {
      return;
    }
    long run = stored.id;
    Future<Long> future = stored.future;
    if (random(2) == 0) {
      cancel(run, future);
    } else {
      await(run, future, 300);
    }
  }

  /** By the end of a run, every task has had its time. */
  static void audit() throws InterruptedException {
    for (Stored stored : futures().values()) {
      await(stored.id, stored.future, 0);
    }
  }

  private static void await(long run, Future<Long> future, int millis) throws InterruptedException {
    long start = now();
    String answer = Journal.timed(() -> answer(future, millis));
    log("awaited", run, answer, now(), start);
  }

  private static void cancel(long run, Future<Long> future) {
    long id = begin("cancel", "run" + run);
    try {
      if (random(2) == 0
          ? future.cancel(random(2) == 0)
          : heap.atomically(List.of(cell(anyTarget())), () -> orUndo(future.cancel(false)))) {
        ok(id, 0);
      } else {
        failed(id, "ended");
      }
    } catch (Cell.Boom e) {
      failed(id, "undone");
    }
  }

  private static String answer(Future<Long> future, int millis) throws InterruptedException {
    try {
      return String.valueOf(future.get(millis, MILLISECONDS));
    } catch (TimeoutException e) {
      return "unfinished";
    } catch (CancellationException e) {
      return "cancelled";
    } catch (ExecutionException e) {
      return e.getCause().getClass().getSimpleName();
    }
  }
}
