package io.oneheap.runtime.sharing;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.Shareable;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/**
 * One thread stores and then looks for a handle, while the sharer sets the handle and then looks
 * for the store. Without a fence, each can miss the other.
 */
public final class SharingStress {
  private static final VarHandle STOPS = Stage.staticField(Maker.class, "stops", int.class);

  static {
    Stage.install();
  }

  private SharingStress() {}

  /** What the agent would make of a class with one field. It only notes a look at its handle. */
  private static final class Woven implements Shareable {
    final Maker maker;
    int field;
    volatile boolean shared;
    boolean seenShared;

    Woven(long makerThread) {
      maker = Stage.make(Maker.class, makerThread);
    }

    @Override
    public Handle oneheapHandle() {
      seenShared = shared;
      return null;
    }

    @Override
    public void oneheapHandle(Handle handle) {
      shared = true;
    }

    @Override
    public Object oneheapMaker() {
      return maker;
    }

    boolean write() {
      field = 1;
      Maker.fenceFor(this);
      return shared;
    }
  }

  private static Woven madeByNobodyHere() {
    return new Woven(-1);
  }

  /** A thread that did not make the object has a fence. */
  @JCStressTest
  @Outcome(id = "false, false", expect = FORBIDDEN, desc = "The write is lost.")
  @Outcome(expect = ACCEPTABLE)
  @State
  public static class WriteByAnotherThanTheMaker {
    private final Woven object = madeByNobodyHere();

    @Actor
    public void writer(ZZ_Result result) {
      result.r1 = object.write();
    }

    @Actor
    public void sharer(ZZ_Result result) {
      object.shared = true;
      result.r2 = object.field == 1;
    }
  }

  /** The maker has no fence, so the sharer must end its exemption and stop it. */
  @JCStressTest
  @Outcome(id = "false, false", expect = FORBIDDEN, desc = "The write is lost.")
  @Outcome(expect = ACCEPTABLE)
  @State
  public static class WriteByTheMaker {
    private static volatile long writerThread;

    private final Woven object = new Woven(writerThread);
    private final List<Graph.Member> members =
        List.of(Stage.make(Graph.Member.class, object, null, null, 0));

    public WriteByTheMaker() {
      STOPS.setVolatile(0);
    }

    @Actor
    public void writer(ZZ_Result result) {
      if (writerThread != Thread.currentThread().getId()) {
        writerThread = Thread.currentThread().getId();
      }
      result.r1 = object.write();
    }

    @Actor
    public void sharer(ZZ_Result result) {
      STOPS.setOpaque(0); // After enough stops no maker is exempt.
      Maker.revokeOthers(members);
      object.shared = true;
      result.r2 = object.field == 1;
    }
  }

  /** The sharer must find a thread that enters, unless that thread finds the handle. */
  @JCStressTest
  @Outcome(
      id = "false, false",
      expect = FORBIDDEN,
      desc = "A thread is inside with no shared lock.")
  @Outcome(expect = ACCEPTABLE)
  @State
  public static class EnteringAMonitor {
    private final Woven monitor = madeByNobodyHere();
    private final HeldMonitors held = new HeldMonitors();

    @Actor
    public void locker(ZZ_Result result) {
      held.entered(monitor);
      held.inheritIfShared(monitor);
      result.r1 = monitor.seenShared;
    }

    @Actor
    public void sharer(ZZ_Result result) {
      monitor.shared = true;
      result.r2 = held.contains(monitor);
    }
  }

  /** The sharer must not count a thread that has left without seeing the handle. */
  @JCStressTest
  @Outcome(id = "false, true", expect = FORBIDDEN, desc = "A lock is taken for a thread that left.")
  @Outcome(expect = ACCEPTABLE)
  @State
  public static class LeavingAMonitor {
    private final Woven monitor = madeByNobodyHere();
    private final HeldMonitors held = new HeldMonitors();

    public LeavingAMonitor() {
      held.entered(monitor);
    }

    @Actor
    public void locker(ZZ_Result result) {
      held.exited(monitor);
      result.r1 = monitor.seenShared;
    }

    @Actor
    public void sharer(ZZ_Result result) {
      monitor.shared = true;
      result.r2 = held.contains(monitor);
    }
  }
}
