package io.oneheap.systemtests.calls;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;

/** Locks and self-locking objects that do not guard the stock. */
class Unrelated {
  final LongAdder adder = new LongAdder();
  final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(1)));
  final LinkedBlockingQueue<Integer> queue = new LinkedBlockingQueue<>(List.of(1));
  final LongAdder sales = new LongAdder();
  final LinkedBlockingQueue<Integer> receipts = new LinkedBlockingQueue<>();
  final ReentrantLock lock = new ReentrantLock();
  volatile boolean flag;
  int visits;

  void count() {
    sales.increment();
    list.add(1);
    queue.add(1);
    receipts.add(1);
  }

  void pass() {
    lock.lock();
    lock.unlock();
  }

  synchronized void visit() {
    visits++;
  }

  synchronized void enter() {}
}
