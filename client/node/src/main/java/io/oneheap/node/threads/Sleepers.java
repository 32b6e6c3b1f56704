package io.oneheap.node.threads;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The threads that wait for the core. The core names those to wake under the mutex, and they are
 * woken outside it.
 *
 * <p>Waking a thread takes several microseconds, and one frame can end hundreds of waits. So a
 * thread wakes only the first few, and each of those wakes the next few.
 */
final class Sleepers {
  private final Queue<Sleeper> due = new ConcurrentLinkedQueue<>();

  // Guarded by the mutex.
  private final Map<Thread, Sleeper> waiting = new HashMap<>();
  private final Queue<Thread> named = new ArrayDeque<>();

  private int saving;

  int saving() {
    return saving;
  }

  /** Call this under the mutex, like the next four. */
  void add(Sleeper sleeper) {
    waiting.put(sleeper.thread, sleeper);
    saving += sleeper.attempt == null ? 0 : 1;
  }

  void remove(Thread thread) {
    waiting.remove(thread);
  }

  /** Notes a wake-up from the core. A thread that is not waiting has no use for it. */
  void name(Thread thread) {
    named.add(thread);
  }

  /** Ends the waits of the named threads. Returns whether to {@link #wakeSome}. */
  boolean endWaits() {
    boolean any = false;
    for (Thread thread; (thread = named.poll()) != null; ) {
      Sleeper sleeper = waiting.get(thread);
      if (sleeper != null && isReady(sleeper)) {
        due.add(sleeper);
        waiting.remove(thread);
        saving -= sleeper.attempt == null ? 0 : 1;
        any = true;
      }
    }
    return any;
  }

  /** Wakes every thread, since a broken core may have lost track of them. */
  void wakeAll() {
    waiting.values().forEach(Sleeper::wake);
    due.forEach(Sleeper::wake);
  }

  private boolean isReady(Sleeper sleeper) {
    try {
      sleeper.isFinished = sleeper.attempt != null && sleeper.attempt.getAsBoolean();
      return sleeper.attempt == null || sleeper.isFinished;
    } catch (RuntimeException e) {
      if (!Breakdown.isIntended(e)) {
        throw e;
      }
      sleeper.failure = e;
      return true;
    }
  }

  /** Wakes enough threads to reach all that are due. A virtual one may not run for a long time. */
  void wakeSome() {
    Sleeper sleeper;
    for (int helpers = 0; helpers < Spike.fan && (sleeper = due.poll()) != null; ) {
      helpers += sleeper.wake() && !Carriers.isVirtual(sleeper.thread) ? 1 : 0;
    }
  }

  /** Runs {@code park}, unless the wait is over. Returns whether it is over now. */
  boolean sleep(Sleeper sleeper, Runnable park) {
    if (sleeper.lieDown()) {
      park.run();
      if (!sleeper.getUp()) {
        return false;
      }
      wakeSome();
    }
    return true;
  }
}
