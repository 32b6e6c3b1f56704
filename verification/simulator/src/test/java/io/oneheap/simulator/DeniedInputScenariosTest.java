package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.CollectedException;
import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Transfers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A stripe sends a shipped section's inputs ahead, to its holder and back to its caller. If it
 * lacks one, it must not tell them that the object was collected.
 */
class DeniedInputScenariosTest extends StripesStory {
  private static final long HOT = Transfers.ACCOUNTS.get(0);
  private static final String TEXT = "x".repeat(Limits.FRAME_TARGET_BYTES);

  private final List<HeapException> failures = new ArrayList<>();

  @Test // The control, which passes.
  void anOfferThatComesBeforeTheRefusalLeavesTheObjectWhole() {
    beginWithAFullStore();
    Clerk caller = callerOfAHotLock(a, b);
    Handle note = newNote();

    caller.offer(note);

    isStillWhole(caller, note);
  }

  /** The new object fills a frame, so the offer travels in the next. A full store refuses it. */
  @Test
  void anOfferThatComesAfterTheRefusalLeavesTheObjectWhole() {
    beginWithAFullStore();
    Clerk caller = callerOfAHotLock(a, b);
    Handle note = newNote();
    List<Faults.Fault> late = new ArrayList<>();
    sim.cues.atNext("offer", a, () -> late.add(holdMessagesFrom(a)));

    caller.offer(note);
    until("refused", a);
    late.forEach(Faults.Fault::heal);

    isStillWhole(caller, note);
  }

  /** Nodes {@code b} and {@code c} still have leases from an active that has been replaced. */
  @Test
  void aReplacedActiveDeniesNoInputThatItsSuccessorCreated() {
    SimulatedNode c = join("c");
    SimulatedThread maker = ran(a.thread().increment(one.field()).increment(two.field()));
    Clerk caller = callerOfAHotLock(b, c);
    SimulatedServer old = sim.active();
    List<SimulatedServer> mirrors = sim.mirrors();
    sim.faults.cut(b, mirrors, true, true);
    sim.faults.cut(c, mirrors, true, true);
    Faults.Fault frozen = sim.faults.pause(old);
    sim.faults.cut(old, mirrors, true, true);
    until("welcome", a, 0);
    frozen.heal();
    LockedCell made = a.newObject(null, 0);
    succeeds(maker.lock(two.lock()).link(two.link(), made).unlock(two.lock()));
    succeeds(b.thread().read(two.link()), c.thread().read(two.link()));

    caller.offer(b.handle(made.object));
    aWhile();
    SimulatedThread other = c.thread().read(made); // Its floor does not cover the creation.
    aWhile();
    sim.faults.healAll();

    sees(other, made, 0);
    caller.finish();
  }

  private Handle newNote() {
    return a.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS, 0), 1, Slots.of(TEXT));
  }

  private void isStillWhole(Clerk caller, Handle note) {
    caller.finish();
    List<@Nullable Object> seen = new ArrayList<>();
    caller.await(() -> a.core.read(caller.strand, note), version -> seen.add(version.get(0)));
    caller.finish();

    assertThat(failures).noneMatch(CollectedException.class::isInstance);
    assertThat(seen.equals(List.of(TEXT))).as("the object is as it was made").isTrue();
  }

  /** An offer that finds the lock on another node warms it, so the next one is shipped. */
  private Clerk callerOfAHotLock(SimulatedNode from, SimulatedNode to) {
    Clerk caller = new Clerk(from);
    Clerk holder = new Clerk(to);
    holder.offer(null).finish();
    caller.offer(null).finish();
    holder.body(holder.strand);
    holder.finish();
    holder.serve(null);
    return caller;
  }

  /** Runs a section that only reads under the hot lock, for itself or for others. */
  private final class Clerk extends TillWorker {
    private final Handle hot;

    Clerk(SimulatedNode node) {
      super(sim, node, sim.tills);
      hot = node.handle(HOT);
    }

    Clerk offer(@Nullable Handle input) {
      offer(HOT, new Object[] {"read", input}, answer -> {}, () -> body(strand));
      return this;
    }

    void finish() {
      sim.await("a section", steps::isEmpty);
    }

    void body(Strand runner) {
      steps.add(() -> core.acquire(runner, hot, Mode.WRITE));
      steps.add(() -> core.read(runner, hot) != null);
      steps.add(() -> core.release(runner, hot));
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      Object[] parcel = run.next();
      if (parcel == null) {
        serve(run);
        return;
      }
      body(run.strand());
      run(() -> run.answer(0));
      run(() -> serveAll(run));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
