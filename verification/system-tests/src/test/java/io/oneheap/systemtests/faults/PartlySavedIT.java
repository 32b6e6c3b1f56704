package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The class of an exception tells whether any of its section was saved. */
class PartlySavedIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  static final class Account {
    final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    long balance;

    synchronized void debit() {
      balance--;
    }

    @Delegated
    synchronized void credit() {
      balance++;
    }
  }

  private static Account account(Heap heap, String name) {
    return heap.root(name, Account::new);
  }

  private static void sitOutThePause(String name) throws InterruptedException {
    Cue.give(name);
    Cue.await("resumed");
  }

  private static void pay(Heap heap, String shape) throws InterruptedException {
    Account from = account(heap, shape);
    Account to = account(heap, shape + " to");
    if (shape.equals("downgraded")) {
      from.lock.writeLock().lock();
      from.balance--;
      from.lock.readLock().lock();
      from.lock.writeLock().unlock();
      sitOutThePause(shape);
      from.lock.readLock().unlock();
      return;
    }
    synchronized (to) {
      synchronized (from) {
        to.balance++; // An earlier section's save does not count.
      }
    }
    if (shape.equals("task")) {
      synchronized (to) {
        CompletableFuture.runAsync(from::debit).join();
        sitOutThePause(shape);
      }
      return;
    }
    synchronized (from) {
      from.balance--;
      if (shape.equals("delegated")) {
        to.credit();
      } else if (shape.equals("waited")) {
        from.wait(1);
      } else {
        synchronized (to) {
          if (shape.equals("nested")) {
            to.balance++;
          }
        }
      }
      sitOutThePause(shape);
    }
  }

  @Test
  void aLostLeaseAsksForARepeatOnlyIfNothingWasSaved() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    Map<String, Pending<Void>> payments = new LinkedHashMap<>();
    for (String shape : List.of("nested", "delegated", "downgraded", "waited", "task", "unsaved")) {
      payments.put(shape, paused.start(heap -> pay(heap, shape)));
      Cue.awaitFrom(paused, payments.get(shape), shape);
    }
    paused.process().freeze();
    try {
      other.run(heap -> account(heap, "unsaved").credit()); // So the lease has expired.
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("resumed"));

    assertThatThrownBy(payments.remove("unsaved")::get).isInstanceOf(LeaseExpiredException.class);
    assertThat(other.<Long>call(heap -> account(heap, "unsaved").balance)).isEqualTo(1);
    payments.forEach(
        (shape, payment) -> {
          assertThatThrownBy(payment::get, shape)
              .isInstanceOf(PartlySavedException.class)
              .hasCauseInstanceOf(LeaseExpiredException.class)
              .hasMessageContaining("look before repeating");
          assertThat(other.<Long>call(heap -> account(heap, shape).balance)).isEqualTo(-1);
        });
  }
}
