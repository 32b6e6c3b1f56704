package io.oneheap.systemtests.atomicity;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Two balances that sum to 100, and the locks that a transfer may take on its way. */
final class Ledger {
  final Lock lock = new ReentrantLock();
  final ReadWriteLock readWrite = new ReentrantReadWriteLock();
  final Lock[] stripes = {new ReentrantLock()};
  final Keeper keeper = new Keeper();
  final Map<String, Integer> fees = Collections.synchronizedMap(new HashMap<>());
  final Map<String, Object> notes = new ConcurrentHashMap<>();
  final AtomicInteger attempts = new AtomicInteger();
  int from = 100;
  int to;
  Object clerk;

  /** Debits, has a store refused, and so never credits. */
  void refusedTransfer() {
    from -= 10;
    clerk = Thread.currentThread();
    to += 10;
  }

  synchronized void refusedTransferInMethod() {
    refusedTransfer();
  }

  synchronized String balances() {
    return from + "+" + to;
  }

  /** Locks and unlocks in methods of its own. */
  static final class Keeper implements AutoCloseable {
    final Lock lock = new ReentrantLock();
    int price = 10;

    synchronized int price() {
      return price;
    }

    Keeper open() {
      lock.lock();
      return this;
    }

    @Override
    public void close() {
      lock.unlock();
    }
  }
}
