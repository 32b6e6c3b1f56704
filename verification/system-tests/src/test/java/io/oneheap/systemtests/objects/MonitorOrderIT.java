package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.Turns.LIMIT;
import static io.oneheap.systemtests.objects.Turns.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A block that may use shared data after a lock or a clock takes its monitor's lock before that.
 */
class MonitorOrderIT extends TwoNodes {
  static final class Ledger {
    long last;

    @Delegated
    synchronized long timeUnderBank() {
      return Bank.OF_DELEGATE.readThenTime(this);
    }
  }

  interface Books {
    long last();
  }

  static final class SharedBooks implements Books {
    private final Map<String, Long> stamps = Heap.connect().root("stamps", ConcurrentHashMap::new);

    @Override
    public long last() {
      return stamps.getOrDefault("last", 0L);
    }
  }

  /** Each method is called once, so only its code can tell what it will do. */
  static final class Bank {
    static final Bank OF_DELEGATE = named("delegated", new Bank());

    private final LongSupplier clock = System::nanoTime;
    private final ReentrantLock inner = new ReentrantLock();

    synchronized long byField(Ledger ledger) {
      long now = System.nanoTime();
      return Math.max(now, ledger.last);
    }

    synchronized long byInterface(Books books) {
      long now = System.nanoTime();
      return Math.max(now, books.last());
    }

    synchronized long byRoot() {
      long now = System.nanoTime();
      Heap.connect().root("ledger", Ledger::new);
      return now;
    }

    synchronized long inNextRound(Ledger ledger) {
      long now = 0;
      for (int round = 0; round < 2; round++) {
        now = round == 0 ? System.nanoTime() : now + ledger.last;
      }
      return now;
    }

    /** The code shows neither the clock nor the shared data. */
    synchronized long byCallback(Runnable use) {
      long now = clock.getAsLong();
      use.run();
      return now;
    }

    synchronized long underLock(Ledger ledger) {
      inner.lock();
      try {
        return System.nanoTime() + ledger.last;
      } finally {
        inner.unlock();
      }
    }

    synchronized long readThenTime(Ledger ledger) {
      return ledger.last + System.nanoTime();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"field", "interface", "root", "loop", "lock", "seen"})
  void theClockIsReadUnderTheSharedLock(String way) {
    assertThat(Turns.waits(alice, heap -> named(way, new Bank()), bob, heap -> prepare(heap, way)))
        .isTrue();
  }

  private static Callable<Long> prepare(Heap heap, String way) {
    Bank bank = named(way, new Bank());
    Ledger ledger = heap.root("ledger", Ledger::new);
    Books books = named("books", new SharedBooks());
    Runnable use = () -> assertThat(ledger.last).isZero();
    if (way.equals("seen")) {
      bank.byCallback(use);
    }
    return switch (way) {
      case "field" -> () -> bank.byField(ledger);
      case "interface" -> () -> bank.byInterface(books);
      case "root" -> bank::byRoot;
      case "loop" -> () -> bank.inNextRound(ledger);
      case "lock" -> () -> bank.underLock(ledger);
      default -> () -> bank.byCallback(use);
    };
  }

  /** Alice stays until Bob has read the clock, so the outcome rests on no timing. */
  @Test
  @ExpectedToFail(
      value = "late-monitor-reads-old-clock: the code does not show the block's first use",
      withExceptions = AssertionError.class)
  void alsoBeforeACallbacksFirstUse() {
    Pending<Long> leaving =
        alice.submit(
            heap -> {
              AtomicInteger step = heap.root("unseen", AtomicInteger::new);
              synchronized (named("unseen", new Bank())) {
                step.set(1);
                Await.within(LIMIT, () -> step.get() == 2);
                return System.nanoTime();
              }
            });
    long readAt =
        bob.call(
            heap -> {
              AtomicInteger step = heap.root("unseen", AtomicInteger::new);
              assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
              CountDownLatch hasRead = new CountDownLatch(1);
              FutureTask<Integer> telling =
                  MonitorsIT.inThread(
                      () -> {
                        hasRead.await();
                        return step.incrementAndGet();
                      });
              Runnable use =
                  () -> {
                    hasRead.countDown();
                    assertThat(step.get()).isPositive();
                  };
              long now = named("unseen", new Bank()).byCallback(use);
              telling.get();
              return now;
            });
    assertThat(readAt - leaving.get()).isPositive();
  }

  /** It is no service, and only its instance or its caller knows that the map is shared. */
  record Clerk(Map<String, Long> stamps) {
    long stamp(String account) {
      synchronized (account.intern()) {
        return Math.max(System.nanoTime(), stamps.getOrDefault(account, 0L));
      }
    }

    static long stampIn(Map<String, Long> given, String account) {
      synchronized (account.intern()) {
        return Math.max(System.nanoTime(), given.getOrDefault(account, 0L));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own field", "parameter"})
  void soItIsUnderAString(String way) {
    Turns.Visitor stamping =
        heap -> {
          Map<String, Long> stamps = heap.root("stamps", ConcurrentHashMap::new);
          Clerk clerk = new Clerk(stamps);
          return () -> way.equals("parameter") ? Clerk.stampIn(stamps, way) : clerk.stamp(way);
        };
    assertThat(Turns.waits(alice, heap -> way.intern(), bob, stamping)).isTrue();
  }

  @Test
  void aSnapshotWaitsForTheOtherNode() {
    Turns.Visitor inSnapshot =
        heap -> {
          Bank bank = named("snapshot", new Bank());
          Ledger ledger = heap.root("ledger", Ledger::new);
          return () -> heap.snapshot(() -> bank.readThenTime(ledger));
        };
    assertThat(Turns.waits(alice, heap -> named("snapshot", new Bank()), bob, inSnapshot)).isTrue();
  }

  @Test
  void soDoesADelegatedMethod() {
    Turns.Visitor delegating = heap -> heap.root("delegate", Ledger::new)::timeUnderBank;
    assertThat(Turns.waits(alice, heap -> Bank.OF_DELEGATE, bob, delegating)).isTrue();
  }

  /** It has a clock, a logger and a lock, but all that it guards is its own. */
  static final class Limiter {
    private static final class Bucket {
      long lastNanos;

      synchronized boolean take(long now) {
        boolean isDue = now != lastNanos;
        lastNanos = now;
        return isDue;
      }
    }

    private final Map<String, Bucket> buckets = new HashMap<>();
    private long limit;

    synchronized boolean allow(String user, Ledger settings) {
      if (limit == 0) {
        limit = settings.last + 1; // Before the clock, so later calls need no lock.
      }
      Logger.getGlobal().log(Level.FINE, "{0} has come", user);
      return buckets.computeIfAbsent(user, any -> new Bucket()).take(System.nanoTime());
    }

    synchronized long read(Ledger ledger) {
      return ledger.last;
    }
  }

  private static Limiter limiter;

  @Test
  void aLocalBlockWithAClockAndALoggerWaitsForNoOtherNode_thoughAnotherMethodIsShared() {
    bob.run(
        heap -> {
          limiter = named("limiter", new Limiter());
          Ledger ledger = heap.root("ledger", Ledger::new);
          limiter.allow("pat", ledger);
          for (int call = 0; call < 20; call++) {
            limiter.read(ledger);
          }
        });
    Pending<Void> holding =
        alice.start(
            heap -> {
              AtomicBoolean isHeld = heap.root("limiter", AtomicBoolean::new);
              synchronized (named("limiter", new Limiter())) {
                isHeld.set(true);
                assertThat(Await.within(LIMIT, () -> !isHeld.get())).isTrue();
              }
            });
    bob.run(
        heap -> {
          AtomicBoolean isHeld = heap.root("limiter", AtomicBoolean::new);
          assertThat(Await.within(LIMIT, isHeld::get)).isTrue();
          limiter.allow("sam", heap.root("ledger", Ledger::new));
          isHeld.set(false);
        });
    holding.get();
  }
}
