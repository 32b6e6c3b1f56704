package io.oneheap.systemtests.stripes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** Tells a thread that a round has come, in each of the ways that order one after another. */
final class Signal {
  static final int ROUNDS = 20;

  enum Way {
    VOLATILE,
    ATOMIC,
    MONITOR,
    CONDITION,
    QUEUE,
    LATCH
  }

  private final AtomicInteger atomic = new AtomicInteger();
  private final Lock lock = new ReentrantLock();
  private final Condition advanced = lock.newCondition();
  private final BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
  private final CountDownLatch[] latches =
      Stream.generate(() -> new CountDownLatch(1)).limit(ROUNDS).toArray(CountDownLatch[]::new);
  private volatile int flag;
  private int guarded;

  void send(Way way, int round) {
    switch (way) {
      case VOLATILE -> flag = round;
      case ATOMIC -> atomic.set(round);
      case MONITOR -> {
        synchronized (this) {
          guarded = round;
          notifyAll();
        }
      }
      case CONDITION -> {
        lock.lock();
        try {
          guarded = round;
          advanced.signalAll();
        } finally {
          lock.unlock();
        }
      }
      case QUEUE -> queue.add(round);
      case LATCH -> latches[round - 1].countDown();
    }
  }

  void await(Way way, int round) throws InterruptedException {
    switch (way) {
      case VOLATILE, ATOMIC -> {
        while ((way == Way.VOLATILE ? flag : atomic.get()) < round) {
          Thread.yield(); // A sleep would catch the thread up with all that its node has heard.
        }
      }
      case MONITOR -> {
        synchronized (this) {
          while (guarded < round) {
            wait();
          }
        }
      }
      case CONDITION -> {
        lock.lock();
        try {
          while (guarded < round) {
            advanced.await();
          }
        } finally {
          lock.unlock();
        }
      }
      case QUEUE -> assertThat(queue.take()).isEqualTo(round);
      case LATCH -> latches[round - 1].await();
    }
  }
}
