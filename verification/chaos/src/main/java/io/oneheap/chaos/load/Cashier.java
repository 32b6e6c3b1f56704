package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.load.Recorder.Attempt;
import java.util.List;
import java.util.Random;

/** Pays into the tills of one stripe, and needs no other. So it must go on when another is down. */
final class Cashier {
  private final Recorder recorder;
  private final Random random;
  private final int seat;
  private final int firstTill;
  private final Account[] ledgers;

  Cashier(Heap heap, Recorder recorder, Random random, int seat, int stripe) {
    Placement placement = Placement.given();
    this.recorder = recorder;
    this.random = random;
    this.seat = seat;
    this.firstTill = placement.till(stripe, 0);
    this.ledgers = Branch.all(heap, placement).get(stripe).accounts;
  }

  /** Half of its calls go to the tills of any seat, so that locks move between nodes. */
  void work() {
    int till = firstTill + (random.nextBoolean() ? seat : random.nextInt(LoadMain.SEATS));
    boolean delegates = random.nextInt(4) == 0;
    recorder.call(
        Kind.WRITE,
        List.of(till),
        call -> {
          if (delegates) {
            Teller.delegateDeposit(call, till, ledgers[till], false);
          } else {
            deposit(call, till);
          }
        });
  }

  private void deposit(Attempt call, int till) {
    Account account = ledgers[till];
    synchronized (account) {
      call.locked();
      call.saw(till, account.lastWriter(random.nextInt(Account.VIEWS)));
      account.pay(call.id, Call.payment(call.id, true));
      call.publishing();
    }
    call.acknowledged();
  }
}
