package io.oneheap.simulator.workload;

import static io.oneheap.simulator.workload.Transfers.ACCOUNTS;
import static io.oneheap.simulator.workload.Transfers.LEDGER;
import static io.oneheap.simulator.workload.Transfers.TRANSFER_SLOT;
import static io.oneheap.simulator.workload.Transfers.WALLETS;

import io.oneheap.CollectedException;
import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.workload.Transfers.Body;
import io.oneheap.simulator.workload.Transfers.Transfer;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A thread that makes {@link Transfers}. Like woven code, it offers unless the lock is idle. */
public final class Payer extends Worker {
  public final List<HeapException> failures = new ArrayList<>();

  private final Transfers transfers;
  private final Garden garden;
  private final TransferBody inPlace;
  private @Nullable Transfer open;
  private int incarnation;
  private boolean dozing;
  private boolean unwinding;
  private boolean mustSucceed;

  Payer(SimulatedCluster cluster, SimulatedNode node, Transfers transfers, Garden garden) {
    super(cluster, node);
    this.transfers = transfers;
    this.garden = garden;
    this.inPlace = new TransferBody(this, strand, transfers);
  }

  public boolean isIdle() {
    return steps.isEmpty();
  }

  /** Makes random transfers from now on. */
  void roam() {
    steps.drive(() -> world.oneIn(10) ? world.between(0, 300 * World.MICROSECOND) : 0, this::rest);
    sleep(World.MILLISECOND);
  }

  void rouse() {
    if (dozing) {
      dozing = false;
      visit();
    }
  }

  /** One transfer through each object shows whatever took effect unseen. */
  void makeLastTransfers() {
    mustSucceed = !cluster.storeMayFill();
    for (int i = 0; i < WALLETS.size(); i++) {
      make(transfers.newTransfer(WALLETS.get(i), ACCOUNTS.get(i % ACCOUNTS.size()), LEDGER));
    }
  }

  private void rest() {
    inHand.clear();
    if (transfers.isRush()) {
      visit();
    } else {
      dozing = true;
      world.after(world.between(0, World.SECOND), this::rouse);
    }
  }

  private void visit() {
    if (transfers.isOpen() && !node.isLeaving()) {
      sleep(300 * World.MICROSECOND);
      if (world.oneIn(3)) {
        run(() -> watch(world.pick(world.oneIn(2) ? WALLETS : ACCOUNTS)));
      }
      int account = world.oneIn(4) ? 1 : 0;
      long inner = account == 0 && world.oneIn(2) ? ACCOUNTS.get(1) : LEDGER;
      make(
          transfers.newTransfer(
              world.oneIn(4) ? 0 : world.pick(WALLETS),
              ACCOUNTS.get(account),
              world.oneIn(4) ? inner : 0));
    }
  }

  /** Reads an object with no lock, and then the rest of the last transfer that it shows. */
  private void watch(long id) {
    unwinding = false;
    read(strand, id, version -> readWhole(transfers.lastIn(version)));
  }

  public void make(Transfer transfer) {
    run(() -> begin(transfer));
  }

  private void begin(Transfer transfer) {
    open = transfer;
    unwinding = false;
    incarnation = node.incarnation();
    if (transfer.wallet == 0) {
      pay(transfer, null);
      return;
    }
    Handle wallet = node.handle(transfer.wallet);
    steps.add(() -> calls.acquire(strand, wallet, Mode.WRITE));
    read(strand, transfer.wallet, transfers::checkWhole);
    steps.add(() -> calls.set(strand, wallet, TRANSFER_SLOT, transfer.number));
    Handle note = garden.isOpen() && garden.hasRoom() && world.oneIn(4) ? newNote(transfer) : null;
    if (transfers.isRush() && world.oneIn(4)) {
      peek(transfer.account);
    }
    pay(transfer, note);
    steps.add(() -> calls.release(strand, wallet));
  }

  /** Makes an object that only the call refers to, with a draft of its own. */
  private Handle newNote(Transfer transfer) {
    long id = garden.newPlant();
    Handle note = core.create(id, 1, Slots.of(id, null, null));
    inHand.add(note);
    steps.add(() -> calls.set(strand, note, TransferBody.NOTE_SLOT, transfer.number));
    return note;
  }

  /** A section that writes nothing must leave the wallet's draft unpublished. */
  private void peek(long account) {
    Body earlier = transfers.lastKnownIn(account);
    offer(
        account,
        new @Nullable Object[] {TransferBody.PEEK, account},
        answer -> {
          cluster.trace.note(node, "shipped section only reads");
          transfers.tookEffect(transfers.body(answer[0]), node);
          transfers.checkNotOlder(account, transfers.body(answer[0]), earlier);
        },
        () -> inPlace.peek(account, last -> {}));
  }

  private void pay(Transfer transfer, @Nullable Handle note) {
    offer(
        transfer.account,
        new @Nullable Object[] {TransferBody.PAY, transfer.number, note},
        answer -> {
          String kind = transfer.wallet == 0 ? "" : note == null ? " with drafts" : " with objects";
          cluster.trace.note(node, "section is shipped" + kind, transfer);
          if (transfer.inner != 0) {
            cluster.trace.note(node, "shipped section takes an inner lock", transfer);
          }
          returned(transfer, transfers.body(answer[0]));
        },
        () -> inPlace.pay(transfer, note, body -> returned(transfer, body)));
  }

  private void returned(Transfer transfer, Body body) {
    open = null;
    Promise.CALLED_ONCE.check(body.transfer == transfer, "%s got the answer of %s", transfer, body);
    readWhole(body);
  }

  private void readWhole(Body body) {
    transfers.tookEffect(body, node);
    // The account is last, since reading it would bring the rest even if the answer had not.
    List<Long> changed = new ArrayList<>(body.replaced.keySet());
    Collections.reverse(changed);
    for (long id : changed) {
      read(strand, id, version -> transfers.checkNotOlder(id, transfers.lastIn(version), body));
    }
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (!unwinding) {
      unwinding = true;
      failures.add(failure);
      check(failure, sinceNanos);
    }
    for (List<Long> locks : List.of(List.of(LEDGER), ACCOUNTS, WALLETS)) {
      for (long id : locks) {
        Handle lock = node.handle(id);
        for (int left = strand.depth(lock); left > 0; left--) {
          steps.add(() -> calls.release(strand, lock));
        }
      }
    }
  }

  private void check(HeapException failure, long sinceNanos) {
    cluster.trace.note(node, "payer gets " + failure.getClass().getSimpleName(), open);
    Promise.PROGRESS.check(!mustSucceed, "a last transfer on %s got %s", node, failure);
    boolean unknown = failure instanceof OutcomeUnknownException;
    if (open != null && !unknown) {
      transfers.failed(open);
    }
    open = null;
    boolean expired = incarnation != node.incarnation();
    long graceNanos = cluster.setup.garbage().graceNanos();
    if (failure instanceof CollectedException) {
      Promise.KEEPS_LIVE_OBJECTS.check(expired, "%s has kept its lease, yet lost a note", node);
    } else if (!(unknown && expired && world.nowNanos() - sinceNanos > graceNanos)) {
      // An expired caller's answers are forgotten after the grace.
      cluster.excuses.checkFailure(failure, node, incarnation, sinceNanos);
    }
  }
}
