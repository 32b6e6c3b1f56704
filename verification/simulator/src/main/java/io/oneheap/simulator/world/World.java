package io.oneheap.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** True time and the queue of events. Events at the same time run in the order they were queued. */
public final class World {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private record Event(long atNanos, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> checks = new ArrayList<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long queued;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  public long nowNanos() {
    return nowNanos;
  }

  public SplittableRandom random() {
    return random;
  }

  /** Draws a number from {@code min} to {@code max}, both included. */
  public long between(long min, long max) {
    return random.nextLong(min, max + 1);
  }

  public boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns how many events have been queued. Two runs of one seed agree on it. */
  public long eventCount() {
    return queued;
  }

  public void after(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, queued++, action));
  }

  /** Adds a check, which throws if a promise is broken. */
  public void afterEachEvent(Runnable check) {
    checks.add(check);
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds or the time is up, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long deadlineNanos = nowNanos + limitNanos;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = next.atNanos;
      next.action.run();
      for (int i = 0; i < checks.size(); i++) {
        checks.get(i).run();
      }
    }
    return true;
  }
}
