package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.workload.Cashier;
import io.oneheap.simulator.workload.Payer;
import io.oneheap.simulator.workload.Transfers;
import io.oneheap.simulator.workload.Transfers.Transfer;
import org.junit.jupiter.api.Test;

/** A shipped section that waits aside for an inner lock, while its holder serves others. */
class SetAsideScenariosTest extends Story {
  private static final long HOT = Transfers.ACCOUNTS.get(0);

  @Test
  void aCallThatGotItsLockBehindARefusedBatchLeavesNoDraft() {
    heatTheLockInAFullStore();
    var writer = ran(grow(b.thread().lock(one.lock()).lock(Transfers.LEDGER), one));
    Payer setAside = sim.transfers.payer(a);
    setAside.make(sim.transfers.newTransfer(0, HOT, Transfers.LEDGER));
    aWhile();
    Transfer slow = sim.transfers.newTransfer(0, HOT, 0);
    slow.isHeldUp = true;
    sim.transfers.payer(a).make(slow);
    aWhile();

    fails(writer.unlock(Transfers.LEDGER).unlock(one.lock()), BatchRefusedException.class);
    slow.isHeldUp = false;

    sim.await("the call", setAside::isIdle);
    sim.await("the drafts to go", () -> b.handle(one.link().object).drafts() == 0);
    assertThat(setAside.failures).isEmpty();
  }

  private void heatTheLockInAFullStore() {
    begin(Setup.PLAIN.withSpareBytes(10_000));
    new Cashier(sim, b, sim.tills, sim.transfers, sim.garden).start();
    pay(sim.transfers.payer(b));
    sim.stripes.get(0).restartWithRoom(0);
    until("welcome", b);
    pay(sim.transfers.payer(a));
    pay(sim.transfers.payer(b));
  }

  private void pay(Payer payer) {
    payer.make(sim.transfers.newTransfer(0, HOT, Transfers.LEDGER));
    sim.await("a transfer", payer::isIdle);
    assertThat(payer.failures).isEmpty();
  }
}
