package io.oneheap.node;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.object.FieldSlots;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.RecentVersions;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.object.Slots;
import java.util.Objects;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;
import org.openjdk.jcstress.infra.results.J_Result;

/** A read with no lock races the core, which stores a batch's numbers in place. */
public final class MutableCopyStress {
  private static final RecentVersions RECENT = new RecentVersions();
  private static final Slots ZEROS = Slots.of(0L, 0L);
  private static final Slots ONES = Slots.of(1L, 1L);
  private static final Slots TWOS = Slots.of(2L, 2L);

  /** The read has to take the slow path. */
  private static final long SLOW = -1;

  private MutableCopyStress() {}

  /** Returns an open handle whose numbers, and stamp, are all 1. */
  private static Handle mutable() {
    Handle handle = Handle.create(1, 1);
    handle.fields = new FieldSlots(new int[] {0, 1}, 0b11);
    handle.define(ZEROS);
    store(handle, ONES, 1);
    return handle;
  }

  private static void store(Handle handle, Slots version, long stamp) {
    handle.close();
    handle.since = stamp;
    handle.copyInPlace(version, RECENT);
    handle.open(Objects.requireNonNull(handle.source()));
  }

  private static long read(Handle handle, int slot) {
    SlotSource source = handle.cleanSource();
    return source == null ? SLOW : source.bits(slot);
  }

  /** A moment checks the handle's stamp after it has loaded a number. */
  @JCStressTest
  @Outcome(
      id = {"1", "-1"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The moment showed a later change.")
  @State
  public static class InAMoment {
    private final Handle handle = mutable();

    @Actor
    public void core() {
      store(handle, TWOS, 2);
    }

    @Actor
    public void reader(J_Result result) {
      long number = read(handle, 0);
      result.r1 = handle.since <= 1 ? number : SLOW;
    }
  }

  /** Outside a moment, a read that follows one of the batch's numbers must not go back. */
  @JCStressTest
  @Outcome(id = "2, 1", expect = FORBIDDEN, desc = "The reader saw part of the batch.")
  @Outcome(expect = ACCEPTABLE)
  @State
  public static class TwoReads {
    private final Handle handle = mutable();

    @Actor
    public void core() {
      store(handle, TWOS, 2);
    }

    @Actor
    public void reader(JJ_Result result) {
      result.r1 = read(handle, 0);
      result.r2 = read(handle, 1);
    }
  }
}
