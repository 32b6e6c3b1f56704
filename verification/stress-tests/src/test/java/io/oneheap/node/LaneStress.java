package io.oneheap.node;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTables;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.Holds;
import io.oneheap.protocol.Mode;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;
import org.openjdk.jcstress.infra.results.I_Result;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/** A thread in a lane races the engine, or another such thread. */
public final class LaneStress {
  private static final Waiter WAITER = new Waiter(() -> {});

  private LaneStress() {}

  private static Lock idleLock() {
    Lock lock = new Lock(Handle.create(1, 1), 0, new LockTables());
    lock.grant(Mode.WRITE, 1, 0);
    lock.enter(WAITER, Mode.WRITE);
    lock.exit();
    lock.openLaneIfIdle();
    return lock;
  }

  /** Two threads try the lane at once. */
  @JCStressTest
  @Outcome(
      id = {"1, 1", "2, 2"},
      expect = ACCEPTABLE,
      desc = "Each that got in has counted.")
  @Outcome(expect = FORBIDDEN, desc = "Two were inside, or one missed the other's write.")
  @State
  public static class TwoThreads {
    private final Lock lock = idleLock();
    private final int[] entered = new int[2];
    private int count;

    private void add(int thread) {
      if (lock.enterLane(Mode.WRITE)) {
        entered[thread] = 1;
        count++;
        lock.leaveLane(Mode.WRITE, 0, 0);
      }
    }

    @Actor
    public void first() {
      add(0);
    }

    @Actor
    public void second() {
      add(1);
    }

    @Arbiter
    public void total(II_Result result) {
      result.r1 = entered[0] + entered[1];
      result.r2 = count;
    }
  }

  /** The thread's outcome is 0 if it stayed out, 1 if it left, and 2 if it is still inside. */
  @JCStressTest
  @Outcome(id = "0, 0", expect = ACCEPTABLE, desc = "The grant left first.")
  @Outcome(id = "1, 7", expect = ACCEPTABLE, desc = "It leaves with the thread's stamp.")
  @Outcome(id = "2, -1", expect = ACCEPTABLE, desc = "It stays, and the engine will see the exit.")
  @Outcome(expect = FORBIDDEN, desc = "It left under the thread, or nobody will answer the recall.")
  @State
  public static class Recall {
    private final Lock lock = idleLock();

    @Actor
    public void thread(II_Result result) {
      if (lock.enterLane(Mode.WRITE)) {
        result.r1 = lock.leaveLane(Mode.WRITE, 7, 0) ? 1 : 2;
      }
    }

    @Actor
    public void engine(II_Result result) {
      lock.recall(Mode.NONE, 0);
      result.r2 = lock.dueBack(0) == null ? -1 : (int) lock.stampFor(Mode.WRITE);
    }
  }

  /** A thread takes its first lock as a tick takes its idle strand off the list. */
  @JCStressTest
  @Outcome(
      id = {"true, false", "false, true"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "A section is open that the engine cannot find.")
  @State
  public static class Unlisting {
    private final Holds holds = new Holds();
    private final Hold hold = new Hold(idleLock(), Mode.WRITE, 0);

    public Unlisting() {
      holds.listing.list();
    }

    @Actor
    public void thread(ZZ_Result result) {
      result.r1 = holds.listing.beginEntry();
      if (result.r1) {
        holds.add(hold);
        holds.listing.endEntry();
      }
    }

    @Actor
    public void engine(ZZ_Result result) {
      result.r2 = holds.listing.unlistUnlessInside(holds);
    }
  }

  /** A thread leaves its outer lock first, while the engine looks at its holds. */
  @JCStressTest
  @Outcome(id = "1", expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "Another thread missed a hold as it moved, or saw it twice.")
  @State
  public static class MovingHold {
    private final Holds holds = new Holds();
    private final Hold outer = new Hold(idleLock(), Mode.WRITE, 0);
    private final Hold inner = new Hold(idleLock(), Mode.WRITE, 0);

    public MovingHold() {
      holds.add(outer);
      holds.add(inner);
    }

    @Actor
    public void thread() {
      holds.remove(outer);
    }

    @Actor
    public void engine(I_Result result) {
      result.r1 = (int) holds.snapshot().stream().filter(inner::equals).count();
    }
  }

  /** The second number is 1 if the copy is still open beneath the drafts. */
  @JCStressTest
  @Outcome(
      id = {"0, 0", "1, 0"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The draft or the closing was lost.")
  @State
  public static class DraftAndClose {
    private final Handle handle = Handle.create(1, 1);
    private int drafts;

    public DraftAndClose() {
      handle.open(Slots.of(1));
    }

    @Actor
    public void thread() {
      drafts = handle.tryToCountSoleDraft() ? 1 : 0;
    }

    @Actor
    public void engine() {
      handle.close();
    }

    @Arbiter
    public void after(II_Result result) {
      result.r1 = handle.drafts() == drafts ? drafts : -1;
      result.r2 = handle.sourceBeneath(drafts) == null ? 0 : 1;
    }
  }
}
