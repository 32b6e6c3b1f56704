package io.oneheap.node;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.engine.link.StripeLink;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTables;
import io.oneheap.node.object.NotedUses;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.message.CoverMessages;
import io.oneheap.protocol.net.Network;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;
import org.openjdk.jcstress.infra.results.J_Result;

/** A thread's check of its floor races the core, which moves a copy from stamp 1 to stamp 2. */
public final class FloorStress {
  /** The read has to take the slow path. */
  private static final long SLOW = -1;

  private FloorStress() {}

  /** A node with one cached object, whose only slot holds its stamp. */
  private static final class Cached {
    private final Handle handle = Handle.create(1, 1);
    private final Stamps stamps = new Stamps();
    private final Membership member;
    private final Strand strand;

    Cached(long floor) {
      Network none =
          (address, listener) -> {
            throw new UnsupportedOperationException();
          };
      SplittableRandom random = new SplittableRandom(0);
      StripeLink link = new StripeLink(List.of(), stamps, none, () -> 0, random);
      member = new Membership(0, "", link, new Lease(() -> 0, () -> 0), random);
      member.lease.renewed(1);
      strand =
          new Strand(
              () -> {},
              new Memberships(List.of(), stamps, (index, seeds) -> member),
              new NotedUses());
      strand.readView().raiseFloor(floor);
      change(1);
    }

    /** Does what an invalidation, the stream's advance and a new copy do, in that order. */
    void change(long stamp) {
      handle.close();
      member.timeline.advance(stamp);
      handle.since = stamp;
      handle.open(Slots.of(stamp));
    }

    /** Reads as a field's read does. */
    long read() {
      SlotSource source = handle.cleanSource();
      if (source == null || !strand.reads.noted.showsAgain(handle)) {
        source = strand.readView().cleanSource(handle);
      }
      return source == null ? SLOW : source.bits(0);
    }
  }

  /** The stream reaches the floor only after the old copy has closed. */
  @JCStressTest
  @Outcome(
      id = {"2", "-1"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The thread read a copy from below its floor.")
  @State
  public static class BelowTheFloor {
    private final Cached node = new Cached(2);

    @Actor
    public void core() {
      node.change(2);
    }

    @Actor
    public void reader(J_Result result) {
      result.r1 = node.read();
    }
  }

  /** A grant brings the new copy, and the stream stays below the floor. */
  @JCStressTest
  @Outcome(
      id = {"2", "-1"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The cover vouched for the copy from before its grant.")
  @State
  public static class UnderACover {
    private final Cached node = new Cached(3);
    private final Lock lock = new Lock(node.handle, 0, new LockTables());

    public UnderACover() {
      node.handle.creation = Creation.SAVED;
      node.handle.cover = lock.cover();
      node.stamps.raise(3);
      node.member.limitCovers(3);
    }

    @Actor
    public void core() {
      node.change(2);
      lock.grant(Mode.READ, 1, 0);
    }

    @Actor
    public void reader(J_Result result) {
      result.r1 = node.read();
    }
  }

  /** Calm ends before the stream goes on, and the floor lies beyond all that it vouched for. */
  @JCStressTest
  @Outcome(id = "-1", expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "Calm counted from a stamp that came after its end.")
  @State
  public static class AsCalmEnds {
    private static final long FLOOR = CoverMessages.stampsIn(CoverMessages.CALM_NANOS) + 2;

    private final Cached node = new Cached(FLOOR);

    public AsCalmEnds() {
      node.handle.creation = Creation.SAVED;
      node.handle.isCalm = true;
      node.stamps.raise(FLOOR);
      node.member.limitCovers(FLOOR);
    }

    @Actor
    public void core() {
      node.handle.isCalm = false;
      node.member.timeline.advance(2);
    }

    @Actor
    public void reader(J_Result result) {
      result.r1 = node.read();
    }
  }

  /** A call's second read takes the path of noted reads. */
  @JCStressTest
  @Outcome(
      id = {"1, 1", "2, 2", "-1, 1", "-1, 2"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The floor, or the moment, does not fit what was read.")
  @State
  public static class InACall {
    private final Cached node = new Cached(0);

    @Actor
    public void core() {
      node.change(2);
    }

    @Actor
    public void reader(JJ_Result result) {
      node.strand.readView().enterCall();
      long first = node.read();
      long second = node.read();
      result.r1 = first == second ? first : first == SLOW || second == SLOW ? SLOW : 0;
      result.r2 = Math.max(1, node.strand.readView().floor());
    }
  }
}
