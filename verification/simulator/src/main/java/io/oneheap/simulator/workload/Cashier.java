package io.oneheap.simulator.workload;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's thread for delegated and shipped calls. Now and then it declines or undoes one. */
public final class Cashier extends TillWorker {
  private final Transfers transfers;
  private final Garden garden;
  private @Nullable Run run;

  public Cashier(
      SimulatedCluster cluster,
      SimulatedNode node,
      Tills tills,
      Transfers transfers,
      Garden garden) {
    super(cluster, node, tills);
    this.transfers = transfers;
    this.garden = garden;
  }

  public void start() {
    await(
        () -> {
          Run ended = run;
          run = null;
          inHand.clear();
          return core.nextRun(strand, ended);
        },
        next -> {
          run = next;
          inHand.add(next);
          serve(next);
        });
  }

  private void serve(Run current) {
    @Nullable Object[] arguments = current.next();
    if (arguments == null) {
      start();
      return;
    }
    if (tills.isOpen() && world.oneIn(100)) {
      current.decline();
    } else if (current.isShipped()) {
      serveShipped(current, arguments);
    } else {
      Tills.Call call = tills.call((Integer) Objects.requireNonNull(arguments[0]));
      runBody(current.strand(), call, body -> answer(current, body));
    }
    run(() -> serve(current));
  }

  private void serveShipped(Run current, @Nullable Object[] parcel) {
    TransferBody section = new TransferBody(this, current.strand(), transfers);
    @Nullable Object[] marker = {null};
    boolean isSentBack = TransferBody.PAY.equals(parcel[0]) && transferIn(parcel).isSentBack;
    if (TransferBody.PEEK.equals(parcel[0])) {
      section.peek(
          (Long) Objects.requireNonNull(parcel[1]),
          last -> marker[0] = last.transfer.number < 0 ? null : last.batch.marker);
    } else if (TransferBody.PAY.equals(parcel[0])) {
      section.pay(transferIn(parcel), (Handle) parcel[2], body -> marker[0] = body.batch.marker);
    } else if (parcel.length > 1) {
      RacedSection.serve(this, current.strand(), parcel, answer -> marker[0] = answer);
    } else {
      steps.add(() -> calls.set(current.strand(), current.lock(), 0, parcel[0]));
    }
    run(
        () -> {
          if (isSentBack || (tills.isOpen() && world.oneIn(50))) {
            current.sendBack("is undone");
          } else {
            current.answer(marker);
          }
        });
  }

  private Transfers.Transfer transferIn(@Nullable Object[] parcel) {
    return transfers.transfer((Integer) Objects.requireNonNull(parcel[1]));
  }

  /** The answer may hold the only reference to a new object. */
  private void answer(Run current, Tills.Body body) {
    if (world.oneIn(200)) {
      cluster.trace.note(node, "cashier undoes a call");
      current.undo();
    } else if (garden.isOpen() && garden.hasRoom() && world.oneIn(4)) {
      long id = garden.newPlant();
      current.answer(body.batch.marker, core.create(id, 1, Slots.of(id, null, null)));
    } else {
      current.answer(body.batch.marker, null);
    }
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (undoIfSteppedAside(run)) {
      cluster.trace.note(node, "body steps aside");
    }
    Objects.requireNonNull(run).undo();
    start();
  }
}
