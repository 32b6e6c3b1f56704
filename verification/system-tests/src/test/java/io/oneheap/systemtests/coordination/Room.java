package io.oneheap.systemtests.coordination;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Some state, and every kind of lock to guard it with. */
final class Room {
  final ReentrantLock lock = new ReentrantLock();
  final Condition opened = lock.newCondition();
  final Condition unused = lock.newCondition();
  final ReentrantReadWriteLock readWrite = new ReentrantReadWriteLock();
  int arrived;
  int count;
  boolean open;

  synchronized void awaitOpen() throws InterruptedException {
    arrived++;
    while (!open) {
      wait();
    }
    count++;
  }

  synchronized void open() {
    open = true;
    notifyAll();
  }

  int awaitOpened() throws InterruptedException {
    lock.lock();
    lock.lock();
    try {
      arrived++;
      while (!open) {
        opened.await();
      }
      count++;
      return lock.getHoldCount();
    } finally {
      lock.unlock();
      lock.unlock();
    }
  }

  void signalOpened() {
    lock.lock();
    try {
      open = true;
      opened.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Waits, with no lock, for what other nodes publish. */
  void untilArrived(int expected) {
    Scene.until(() -> arrived == expected);
  }
}
