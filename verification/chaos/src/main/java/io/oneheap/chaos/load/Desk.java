package io.oneheap.chaos.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Chores;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Some of the executor's tasks, and their effects. Its monitor guards them. */
final class Desk {
  static final String EXECUTOR = "chores";

  private static final int PERIOD_MILLIS = 300;
  private static final Duration LAST_RUNS_LIMIT = Duration.ofSeconds(60);

  /** The executor goes by the date, and the load by the monotonic clock. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(10);

  private final List<Chore> chores = new ArrayList<>();
  private final List<Long> runs = new ArrayList<>();

  private final class Chore implements Runnable {
    final long id;
    final long dueNanos;
    @Nullable Future<?> future;
    int count;
    int countAtCancel = -1;
    boolean wasEarly;

    Chore(long id, int delayMillis) {
      this.id = id;
      dueNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
    }

    @Override
    public void run() {
      long startNanos = System.nanoTime();
      synchronized (Desk.this) {
        long earliest = dueNanos + count * MILLISECONDS.toNanos(PERIOD_MILLIS) - SLACK_NANOS;
        wasEarly |= startNanos < earliest;
        runs.add(id);
        if (++count > Chores.runsWanted(id) && Chores.runsWanted(id) != 1) {
          throw new Enough();
        }
      }
    }

    boolean isDone() {
      return future != null && future.isDone();
    }
  }

  /** Has no trace, to keep the logs short. */
  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;

    Enough() {
      super(null, null, false, false);
    }
  }

  synchronized void plan(ScheduledExecutorService executor, long id, int delayMillis) {
    Chore chore = new Chore(id, delayMillis);
    chores.add(chore);
    chore.future =
        Chores.runsWanted(id) == 1
            ? executor.schedule(chore, delayMillis, MILLISECONDS)
            : executor.scheduleAtFixedRate(chore, delayMillis, PERIOD_MILLIS, MILLISECONDS);
  }

  /** Returns the id of the task so far from the newest, if this cancels it. */
  synchronized long cancel(int age) {
    Chore chore = age < chores.size() ? chores.get(chores.size() - 1 - age) : null;
    if (chore == null || chore.future == null || !chore.future.cancel(age % 2 == 0)) {
      return Call.NOBODY;
    }
    chore.countAtCancel = chore.count;
    return chore.id;
  }

  /** Runs the tasks that are left, and then reads everything. */
  static Chores audit(Heap heap, List<Desk> desks) {
    heap.executor(EXECUTOR);
    List<Chore> left = new ArrayList<>();
    desks.forEach(desk -> left.addAll(desk.chores()));
    Await.within(
        LAST_RUNS_LIMIT,
        () -> {
          left.removeIf(Chore::isDone);
          return left.isEmpty();
        });
    Chores all =
        new Chores(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    desks.forEach(desk -> desk.addTo(all));
    return all;
  }

  private synchronized List<Chore> chores() {
    return List.copyOf(chores);
  }

  private synchronized void addTo(Chores all) {
    all.runs().addAll(runs);
    for (Chore chore : chores) {
      all.planned().add(chore.id);
      if (chore.wasEarly) {
        all.early().add(chore.id);
      }
      if (chore.countAtCancel >= 0) {
        all.runsAtCancel().put(chore.id, chore.countAtCancel);
      }
    }
  }
}
