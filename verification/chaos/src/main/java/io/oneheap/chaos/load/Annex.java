package io.oneheap.chaos.load;

import io.oneheap.chaos.history.Call;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The part of the bank that is kept in order by anything but plain monitors and maps. */
final class Annex {
  // Its ledgers, which follow those of the map. Those before the atomic one are accounts.
  static final int EXPLICIT = Bank.ACCOUNTS + Bank.MAP_KEYS;
  static final int NAMED = EXPLICIT + 1;
  static final int READ_WRITE = EXPLICIT + 2;
  static final int FIRST_BELL = EXPLICIT + 3;
  static final int ATOMIC = FIRST_BELL + LoadMain.SEATS;
  static final int VOLATILE = ATOMIC + 1;

  /** Stands for {@link #lastSwapper} among the keys of the bank's entries. */
  static final int SWAP_KEY = Bank.MAP_KEYS;

  private static final int QUEUE_CAPACITY = 16;

  final Lock explicit = new ReentrantLock();
  final ReadWriteLock readWrite = new ReentrantReadWriteLock();
  final Bell[] bells = new Bell[LoadMain.SEATS];
  final AtomicLong lastSwapper = new AtomicLong(Call.NOBODY);
  final BlockingQueue<Parcel> queue = new LinkedBlockingQueue<>(QUEUE_CAPACITY);

  /** These pages are replaced, never changed. Writers of the second hold this object's monitor. */
  final AtomicReference<Page> atomicPage = new AtomicReference<>(new Page(null, Call.NOBODY));

  volatile Page volatilePage = new Page(null, Call.NOBODY);

  /** By seat. Each takes its own to change the counter, which is wrong. */
  final Object[] wrongLocks = Stream.generate(Object::new).limit(LoadMain.SEATS).toArray();

  /** By seat. They guard nothing. */
  final Object[] unrelatedLocks = Stream.generate(Object::new).limit(LoadMain.SEATS).toArray();

  /** By seat. */
  final List<Noticeboard.Request> requests =
      Stream.generate(Noticeboard.Request::new).limit(LoadMain.SEATS).toList();

  final Counter counter = new Counter();

  private final Account[] accounts = new Account[ATOMIC - EXPLICIT];

  static final class Counter {
    long count;
  }

  /** Where one thread waits. It is signalled once for each request, so no later signal helps. */
  static final class Bell {
    final Lock lock = new ReentrantLock();
    final Condition rung = lock.newCondition();
    boolean requested;
  }

  /** Its accounts may lie on other stripes than the locks that guard them. */
  Annex(IntFunction<Account> byLedger) {
    for (int i = 0; i < accounts.length; i++) {
      accounts[i] = byLedger.apply(EXPLICIT + i);
    }
    for (int i = 0; i < bells.length; i++) {
      bells[i] = new Bell();
    }
  }

  Account account(int ledger) {
    return accounts[ledger - EXPLICIT];
  }

  Page readAtomic() {
    return Objects.requireNonNull(atomicPage.get());
  }

  /** Adds its ledgers. It takes no locks, so call it once no other node can write. */
  void audit(List<List<Long>> ledgers) {
    for (Account account : accounts) {
      ledgers.add(account.page.ledger());
    }
    ledgers.add(readAtomic().ledger());
    ledgers.add(volatilePage.ledger());
  }
}
