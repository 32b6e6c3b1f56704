package io.oneheap.simulator.workload;

import static io.oneheap.simulator.workload.Transfers.MARKER_SLOT;
import static io.oneheap.simulator.workload.Transfers.TRANSFER_SLOT;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.ShippedBody;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Cues;
import io.oneheap.simulator.workload.Transfers.Body;
import io.oneheap.simulator.workload.Transfers.Transfer;
import io.oneheap.simulator.world.World;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The section of one of the {@link Transfers}. It is the same in place and on a holder. */
record TransferBody(Worker worker, Strand strand, Transfers transfers) {
  // What an offer's parcel starts with.
  static final String PAY = "pay";
  static final String PEEK = "peek";

  /** A new object's slot that its caller has written. */
  static final int NOTE_SLOT = 1;

  /** {@code published} follows the first release that would publish in place. */
  void pay(Transfer transfer, @Nullable Handle note, Consumer<Body> published) {
    Body body = transfers.newBody(transfer);
    acquire(transfer.account, Mode.WRITE);
    worker.run(() -> worker.cluster.trace.note(worker.node, "transfer runs", body));
    replaceMarker(transfer.account, body);
    if (transfer.wallet != 0) {
      acquire(transfer.wallet, Mode.WRITE);
      worker.read(
          strand,
          transfer.wallet,
          wallet -> body.sawDrafts &= Objects.equals(wallet.get(TRANSFER_SLOT), transfer.number));
      replaceMarker(transfer.wallet, body);
      release(transfer.wallet);
    }
    if (note != null) {
      worker.await(
          () -> worker.calls.read(strand, note),
          version -> body.sawDrafts &= Objects.equals(version.get(NOTE_SLOT), transfer.number));
    }
    dawdle(transfer);
    if (transfer.inner != 0) {
      if (worker.world.oneIn(4)) {
        acquire(transfer.inner, Mode.READ);
        release(transfer.inner);
      }
      printIf(transfer.printsBeforeInnerLock);
      worker.run(strand::takesProgramsLock);
      acquire(transfer.inner, Mode.WRITE);
      worker.run(strand::tookProgramsLock);
      replaceMarker(transfer.inner, body);
      printIf(transfer.prints);
      release(transfer.inner);
      printIf(transfer.printsAfterInnerLock);
      worker.run(() -> published.accept(body));
    }
    release(transfer.account);
    if (transfer.inner == 0) {
      worker.run(() -> published.accept(body));
    }
  }

  /** Only reads. */
  void peek(long account, Consumer<Body> then) {
    acquire(account, Mode.WRITE);
    worker.read(
        strand,
        account,
        version -> {
          release(account);
          worker.run(() -> then.accept(transfers.lastIn(version)));
        });
  }

  private void printIf(boolean prints) {
    if (prints) {
      worker.run(() -> Optional.ofNullable(strand.shipped).ifPresent(ShippedBody::printsLine));
    }
  }

  private void dawdle(Transfer transfer) {
    if (worker.world.oneIn(10)) {
      worker.run(() -> worker.cluster.cues.reach(Cues.INSIDE_A_LOCK, worker.node.host()));
      worker.sleep(
          worker.world.oneIn(200) && transfers.isRush() ? 4 * World.SECOND : World.MILLISECOND);
    }
    worker.steps.add(
        () -> {
          if (transfer.isHeldUp) {
            worker.world.after(World.MILLISECOND, worker.steps::wake);
          }
          return !transfer.isHeldUp;
        });
  }

  private void replaceMarker(long id, Body body) {
    worker.read(strand, id, version -> body.replaced.put(id, transfers.lastIn(version)));
    worker.steps.add(
        () -> worker.calls.set(strand, worker.node.handle(id), MARKER_SLOT, body.batch.marker));
  }

  private void acquire(long id, Mode mode) {
    worker.steps.add(() -> worker.calls.acquire(strand, worker.node.handle(id), mode));
  }

  private void release(long id) {
    worker.steps.add(() -> worker.calls.release(strand, worker.node.handle(id)));
  }
}
