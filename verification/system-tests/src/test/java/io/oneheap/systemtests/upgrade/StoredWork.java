package io.oneheap.systemtests.upgrade;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the files {@code data-formats/5-on-3*} hold beside a {@link StoredRailway}: a cache, tasks,
 * and an object with a transient cache. Commit 034860e4 ran {@link #main} and then the railway's,
 * at level 2 on three stripes. The archive's follower was killed with the servers. Never write
 * those files again.
 */
final class StoredWork {
  static final int CENTURY_DAYS = 36_500;

  /** Counts its runs. */
  record Count(AtomicInteger runs) implements Callable<Integer>, Runnable {
    @Override
    public Integer call() {
      return runs.incrementAndGet();
    }

    @Override
    public void run() {
      call();
    }
  }

  final AtomicInteger onceRuns = new AtomicInteger();
  final AtomicInteger periodicRuns = new AtomicInteger();
  final AtomicInteger unwantedRuns = new AtomicInteger();
  final List<String> stops = new ArrayList<>(List.of("York", "Hull"));
  final String name = new String("Coast line");
  Future<Integer> once;
  Future<?> periodic;
  Future<?> cancelled;
  Future<?> distant;
  private transient String route;

  String route() {
    if (route == null) {
      route = String.join("-", stops);
    }
    return route;
  }

  static Map<String, Integer> fares(Heap heap) {
    return heap.cache("fares", Duration.ofDays(CENTURY_DAYS), 100);
  }

  /** Exits before any task is due. */
  public static void main(String[] args) {
    Heap heap = Heap.connect();
    StoredWork work = heap.root("work", StoredWork::new);
    fares(heap).put(work.route(), 12);
    ScheduledExecutorService later = heap.executor("later");
    synchronized (work) {
      work.once = later.schedule((Callable<Integer>) new Count(work.onceRuns), 5, SECONDS);
      work.periodic =
          later.scheduleWithFixedDelay(new Count(work.periodicRuns), 5000, 50, MILLISECONDS);
      Runnable unwanted = new Count(work.unwantedRuns);
      work.cancelled = later.schedule(unwanted, 4, SECONDS);
      work.distant = later.schedule(unwanted, CENTURY_DAYS, DAYS);
    }
    work.cancelled.cancel(false);
  }
}
