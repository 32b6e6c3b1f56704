package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.load.Recorder.Attempt;
import io.oneheap.chaos.load.Recorder.Body;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** The calls that one thread makes on the annex's locks, bells and atomics. */
final class Clerk {
  private final Heap heap;
  private final Annex annex;
  private final Recorder recorder;
  private final Random random;
  private final int seat;

  Clerk(Heap heap, Recorder recorder, Random random, int seat) {
    this.heap = heap;
    this.annex = Bank.of(heap).annex;
    this.recorder = recorder;
    this.random = random;
    this.seat = seat;
  }

  void mix() {
    switch (random.nextInt(12)) {
      case 0 -> write(Annex.EXPLICIT, this::depositUnderExplicitLock);
      case 1 -> write(Annex.NAMED, this::depositUnderNamedLock);
      case 2 -> write(Annex.READ_WRITE, this::depositUnderWriteLock);
      case 3, 4, 5 -> read(this::readTwice);
      case 6 -> compareAndSet();
      case 7 -> read(call -> call.saw(Annex.ATOMIC, annex.readAtomic().last()));
      case 8 -> writeVolatile();
      case 9 -> read(call -> call.saw(Annex.VOLATILE, annex.volatilePage.last()));
      case 10 -> swap();
      default -> setBell(random.nextInt(LoadMain.SEATS), false);
    }
  }

  /** Asks for this seat's bell to be rung, and waits until any node's clerk has done so. */
  void awaitBell() {
    setBell(seat, true);
    Annex.Bell bell = annex.bells[seat];
    recorder.call(
        Kind.WAIT,
        List.of(),
        call ->
            atBell(
                seat,
                call,
                held -> {
                  while (bell.requested) {
                    if (hasCondition(seat)) {
                      bell.rung.await(Kind.WAIT_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
                    } else {
                      bell.wait(Kind.WAIT_LIMIT.toMillis());
                    }
                  }
                  inspect(call, Annex.FIRST_BELL + seat);
                }));
  }

  /** Holds a lock that keeps no other node from the count. */
  void incrementUnderWrongLock() {
    recorder.call(
        Kind.INCREMENT,
        List.of(),
        call -> {
          synchronized (annex.wrongLocks[seat]) {
            call.saw(0, ++annex.counter.count);
            call.publishing();
          }
          call.acknowledged();
        });
  }

  private void setBell(int number, boolean requested) {
    Annex.Bell bell = annex.bells[number];
    write(
        Annex.FIRST_BELL + number,
        call ->
            atBell(
                number,
                call,
                held -> {
                  if (bell.requested && !requested && hasCondition(number)) {
                    bell.rung.signal();
                  } else if (bell.requested && !requested) {
                    bell.notifyAll();
                  }
                  bell.requested = requested;
                  pay(call, Annex.FIRST_BELL + number);
                }));
  }

  /** Half of the bells use their lock and its condition, and the others their monitor. */
  private static boolean hasCondition(int bell) {
    return bell < LoadMain.SEATS / 2;
  }

  private void atBell(int number, Attempt call, Body body) throws InterruptedException {
    Annex.Bell bell = annex.bells[number];
    if (hasCondition(number)) {
      bell.lock.lock();
      try {
        body.run(call);
      } finally {
        bell.lock.unlock();
      }
    } else {
      synchronized (bell) {
        body.run(call);
      }
    }
  }

  /** It reads its lock from a shared field to unlock it, also when the section has failed. */
  private void depositUnderExplicitLock(Attempt call) throws InterruptedException {
    take(annex.explicit);
    try {
      call.fenced(heap.fencingToken(annex.explicit));
      pay(call, Annex.EXPLICIT);
    } finally {
      annex.explicit.unlock();
    }
  }

  private void depositUnderNamedLock(Attempt call) throws InterruptedException {
    Lock lock = heap.lock("ledger");
    take(lock);
    try {
      call.fenced(heap.fencingToken(lock));
      pay(call, Annex.NAMED);
    } finally {
      lock.unlock();
    }
  }

  private void depositUnderWriteLock(Attempt call) throws InterruptedException {
    take(annex.readWrite.writeLock());
    try {
      call.fenced(heap.fencingToken(annex.readWrite.writeLock()));
      pay(call, Annex.READ_WRITE);
    } finally {
      annex.readWrite.writeLock().unlock();
    }
  }

  /** Stays long enough for a writer to get in, if the lock would let it. */
  private void readTwice(Attempt call) throws InterruptedException {
    take(annex.readWrite.readLock());
    try {
      inspect(call, Annex.READ_WRITE);
      Thread.sleep(random.nextInt(8));
      inspect(call, Annex.READ_WRITE);
    } finally {
      annex.readWrite.readLock().unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The caller's try comes next.
  private void take(Lock lock) throws InterruptedException {
    int way = random.nextInt(4);
    if (way > 1) {
      lock.lock();
    } else if (!(way == 0 ? lock.tryLock() : lock.tryLock(5, TimeUnit.MILLISECONDS))) {
      throw new CancellationException();
    }
  }

  private void compareAndSet() {
    write(
        Annex.ATOMIC,
        call -> {
          Page old = annex.readAtomic();
          if (!annex.atomicPage.compareAndSet(old, successor(call, Annex.ATOMIC, old))) {
            throw new CancellationException();
          }
        });
  }

  private void writeVolatile() {
    recorder.call(
        Kind.WRITE,
        List.of(Annex.VOLATILE),
        call -> {
          synchronized (annex) {
            annex.volatilePage = successor(call, Annex.VOLATILE, annex.volatilePage);
            call.acknowledged(); // The write is a release itself.
          }
        });
  }

  private void swap() {
    recorder.call(
        Kind.PUT,
        List.of(Annex.SWAP_KEY),
        call -> {
          call.publishing();
          call.saw(Annex.SWAP_KEY, annex.lastSwapper.getAndSet(call.id));
          call.acknowledged();
        });
  }

  private static Page successor(Attempt call, int ledger, Page old) {
    call.locked();
    call.saw(ledger, old.last());
    Page next = old.copy().append(call.id);
    call.publishing();
    return next;
  }

  private void pay(Attempt call, int ledger) {
    call.locked();
    inspect(call, ledger);
    annex.account(ledger).pay(call.id, Call.payment(call.id, true));
    call.publishing();
  }

  private void inspect(Attempt call, int ledger) {
    for (int view = 0; view < Account.VIEWS; view++) {
      call.saw(ledger, annex.account(ledger).lastWriter(view));
    }
  }

  private void write(int ledger, Body body) {
    recorder.call(
        Kind.WRITE,
        List.of(ledger),
        call -> {
          body.run(call);
          call.acknowledged();
        });
  }

  private void read(Body body) {
    recorder.call(Kind.READ, List.of(), body);
  }
}
