package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.load.Recorder.Attempt;
import java.util.List;
import java.util.Random;

/** Pays into an account, and then overflows its stack before it has left the section. */
final class Overflower {
  private final Bank bank;
  private final Recorder recorder;
  private final Random random;

  /** Whether the current call has got through its inner section at some depth. */
  private boolean gotThrough;

  Overflower(Heap heap, Recorder recorder, Random random) {
    this.bank = Bank.of(heap);
    this.recorder = recorder;
    this.random = random;
  }

  void work() {
    int group = random.nextInt(Bank.QUIET_GROUP + 1, Bank.GROUPS);
    int number = group * Bank.GROUP_SIZE;
    if (random.nextInt(4) == 0) {
      recorder.call(Kind.WRITE, List.of(Annex.EXPLICIT), call -> underExplicitLock(call, number));
    } else {
      recorder.call(Kind.WRITE, List.of(number), call -> underMonitor(call, number));
    }
  }

  private void underMonitor(Attempt call, int number) {
    synchronized (bank.accounts[number]) {
      payAndOverflow(call, number, bank.accounts[number], bank.accounts[number + 1]);
    }
  }

  private void underExplicitLock(Attempt call, int other) {
    bank.annex.explicit.lock();
    try {
      payAndOverflow(
          call, Annex.EXPLICIT, bank.annex.account(Annex.EXPLICIT), bank.accounts[other]);
    } finally {
      bank.annex.explicit.unlock();
    }
  }

  private void payAndOverflow(Attempt call, int ledger, Account account, Account other) {
    call.locked();
    call.saw(ledger, account.lastWriter(random.nextInt(Account.VIEWS)));
    account.pay(call.id, Call.payment(call.id, true));
    call.publishing();
    gotThrough = false;
    descend(other);
  }

  /**
   * On the way back it tries an inner section at each depth until one has room, so that overflows
   * strike all through taking a lock, loading an object and releasing.
   */
  @SuppressWarnings("InfiniteRecursion")
  private void descend(Account other) {
    try {
      descend(other);
    } catch (StackOverflowError e) {
      if (!gotThrough) {
        synchronized (other) {
          other.page.last();
        }
        gotThrough = true;
      }
      throw e;
    }
  }
}
