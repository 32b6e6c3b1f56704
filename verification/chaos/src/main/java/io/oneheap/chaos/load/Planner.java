package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Kind;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ScheduledExecutorService;

/** Schedules tasks for now and for some seconds later, and cancels those of any node. */
final class Planner {
  private static final int MOST_DELAY_MILLIS = 6000;
  private static final int CANCELLED_AGES = 6;

  private final Heap heap;
  private final ScheduledExecutorService executor;
  private final List<Desk> desks;
  private final Recorder recorder;
  private final Random random;

  Planner(Heap heap, Recorder recorder, Random random) {
    this.heap = heap;
    this.recorder = recorder;
    this.random = random;
    executor = heap.executor(Desk.EXECUTOR);
    desks = Bank.of(heap).desks;
  }

  void work() {
    int number = random.nextInt(desks.size());
    if (random.nextInt(4) == 0) {
      cancel(number, random.nextInt(CANCELLED_AGES));
    } else {
      int delayMillis = random.nextBoolean() ? 0 : random.nextInt(MOST_DELAY_MILLIS);
      schedule(number, delayMillis, random.nextInt(10) == 0);
    }
  }

  private void schedule(int number, int delayMillis, boolean thinksAgain) {
    recorder.call(
        Kind.SCHEDULE,
        List.of(number),
        call -> {
          Desk desk = desks.get(number);
          heap.atomically(
              List.of(desk),
              () -> {
                desk.plan(executor, call.id, delayMillis);
                if (thinksAgain) {
                  throw new CancellationException();
                }
                call.publishing();
              });
          call.acknowledged();
        });
  }

  private void cancel(int number, int age) {
    recorder.call(
        Kind.CANCEL,
        List.of(number),
        call -> {
          Desk desk = desks.get(number);
          heap.atomically(
              List.of(desk),
              () -> {
                call.saw(number, desk.cancel(age));
                call.publishing();
              });
          call.acknowledged();
        });
  }
}
