package io.oneheap.simulator.workload;

import io.oneheap.CollectedException;
import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A thread that changes the {@link Tills}, mostly by delegated calls and sometimes plainly. */
final class TillCustomer extends TillWorker {
  private Tills.@Nullable Call open;
  private int incarnation;
  private boolean dozing;
  private boolean unwinding;
  private boolean mustSucceed;

  TillCustomer(SimulatedCluster cluster, SimulatedNode node, Tills tills) {
    super(cluster, node, tills);
    steps.drive(() -> world.oneIn(10) ? world.between(0, 300 * World.MICROSECOND) : 0, this::rest);
    sleep(World.MILLISECOND);
  }

  boolean isIdle() {
    return steps.isEmpty();
  }

  void rouse() {
    if (dozing) {
      dozing = false;
      visit();
    }
  }

  /** One call on each till shows whatever took effect unseen. */
  void makeLastCalls() {
    mustSucceed = !cluster.storeMayFill();
    Tills.TILLS.forEach(till -> run(() -> call(tills.newCall(till, 0))));
  }

  private void rest() {
    unwinding = false;
    inHand.clear();
    if (tills.isRush()) {
      visit();
    } else {
      dozing = true;
      world.after(world.between(0, World.SECOND), this::rouse);
    }
  }

  private void visit() {
    if (!tills.isOpen() || node.isLeaving()) {
      return;
    }
    sleep(300 * World.MICROSECOND);
    long till = Tills.TILLS.get(world.oneIn(4) ? 1 : 0);
    long purse = world.oneIn(4) ? world.pick(Tills.PURSES) : 0;
    run(() -> call(tills.newCall(till, purse)));
  }

  private void call(Tills.Call call) {
    open = call;
    incarnation = node.incarnation();
    Handle purse = call.purse == 0 ? null : node.handle(call.purse);
    if (purse != null) {
      steps.add(() -> calls.acquire(strand, purse, Mode.WRITE));
      steps.add(() -> calls.set(strand, purse, 0, call.number));
    }
    if (world.oneIn(20)) {
      runInPlace(call);
    } else {
      @Nullable Object[] arguments = {call.number};
      await(
          () -> core.call(strand, node.handle(call.till), arguments),
          answer -> {
            if (answer.length == 0) {
              runInPlace(call);
            } else {
              answered(call, tills.body(answer[0]), (Handle) answer[1]);
            }
          });
    }
    if (purse != null) {
      steps.add(() -> calls.release(strand, purse));
    }
  }

  private void runInPlace(Tills.Call call) {
    Handle till = node.handle(call.till);
    steps.add(() -> calls.acquire(strand, till, Mode.WRITE));
    runBody(
        strand,
        call,
        body -> {
          steps.add(() -> calls.release(strand, till));
          run(() -> returned(call, body));
        });
  }

  private void answered(Tills.Call call, Tills.Body body, @Nullable Handle plant) {
    cluster.trace.note(node, "call is answered", body);
    if (incarnation != node.incarnation()) {
      cluster.trace.note(node, "call is answered after an expiry");
    }
    returned(call, body);
    if (plant != null) {
      inHand.add(plant);
      sleep(world.oneIn(4) ? 200 * World.MILLISECOND : 1);
      await(
          () -> calls.read(strand, plant),
          version -> cluster.trace.note(node, "customer reads a result"));
    }
  }

  private void returned(Tills.Call call, Tills.Body body) {
    open = null;
    Promise.CALLED_ONCE.check(body.call == call, "%s got the answer of %s", call, body);
    tills.tookEffect(body, node);
    Promise.NEVER_NEW_THEN_OLD.check(
        call.purse == 0 || Objects.equals(body.purseHeld, call.number),
        "%s missed what its caller had written",
        body);
    read(
        strand,
        call.till,
        version -> {
          Tills.Body last = tills.lastIn(call.till, version);
          Promise.NEVER_NEW_THEN_OLD.check(
              last.count >= body.count, "after %s, its caller read %s", body, last);
          if (call.purse == 0) { // Otherwise it may be ordered after an unsaved batch.
            tills.tookEffect(last, node);
          }
        });
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (!unwinding) {
      unwinding = true;
      check(failure, sinceNanos);
    }
    for (long id : Tills.TILLS) {
      letGo(id);
    }
    Tills.PURSES.forEach(this::letGo);
  }

  private void check(HeapException failure, long sinceNanos) {
    cluster.trace.note(node, "customer gets " + failure.getClass().getSimpleName(), open);
    Promise.PROGRESS.check(!mustSucceed, "a last call on %s got %s", node, failure);
    boolean unknown = failure instanceof OutcomeUnknownException;
    if (open != null && !unknown) {
      tills.failed(open);
    }
    open = null;
    boolean expired = incarnation != node.incarnation();
    long graceNanos = cluster.setup.garbage().graceNanos();
    if (failure instanceof CollectedException) {
      Promise.KEEPS_LIVE_OBJECTS.check(expired, "%s has kept its lease, yet lost a result", node);
    } else if (!(unknown && expired && world.nowNanos() - sinceNanos > graceNanos)) {
      // An expired caller's answers are forgotten after the grace.
      cluster.excuses.checkFailure(failure, node, incarnation, sinceNanos);
    }
  }

  private void letGo(long id) {
    Handle lock = node.handle(id);
    if (strand.holds(lock)) {
      steps.add(() -> calls.release(strand, lock));
    }
  }
}
