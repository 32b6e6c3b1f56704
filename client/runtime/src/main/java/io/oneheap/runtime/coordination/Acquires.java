package io.oneheap.runtime.coordination;

import io.oneheap.runtime.calls.PermitTrail;
import io.oneheap.runtime.monitors.PermitLedger.Permits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells which acquire of a leased semaphore each release is for. That matters once a permit has
 * gone with a lease, or a failed atomic body has given it back. Thread-safe.
 *
 * <p>A release is for the latest open acquire of its thread, or of the thread that handed its work
 * over: see {@link PermitTrail}. One with no such acquire is for any permit that the node holds.
 */
final class Acquires {
  /** A thread whose permits others release would otherwise remember every acquire. */
  private static final int REMEMBERED = 64;

  /** One acquire. It is open until each of its permits has had a release. */
  static final class Acquire {
    private final Permits taken;
    private @Nullable Acquire earlier;
    private int unreleased;

    /** Whether a failed body has given those back. Their releases must then free nothing. */
    private boolean isReturned;

    private Acquire(Permits taken, @Nullable Acquire earlier) {
      this.taken = taken;
      this.earlier = earlier;
      unreleased = taken.count();
    }
  }

  /** What a release frees: so many permits, among them these known ones. */
  record Freed(int count, List<Permits> known) {}

  /** Counts the permits that failed bodies have given back, and that have had no release. */
  private long returned;

  synchronized Acquire add(Permits taken) {
    Acquire latest = new Acquire(taken, firstOpen((Acquire) PermitTrail.latest(this)));
    Acquire each = latest;
    for (int left = REMEMBERED; each != null; each = each.earlier) {
      each.earlier = --left == 0 ? null : firstOpen(each.earlier);
    }
    PermitTrail.latest(this, latest);
    return latest;
  }

  private static @Nullable Acquire firstOpen(@Nullable Acquire from) {
    Acquire each = from;
    while (each != null && each.unreleased == 0) {
      each = each.earlier;
    }
    return each;
  }

  /** Notes that a failed body gives back what is left of an acquire, and returns that. */
  synchronized Permits takeBack(Acquire acquire) {
    int left = acquire.isReturned ? 0 : acquire.unreleased;
    acquire.isReturned = true;
    returned += left;
    return acquire.taken.part(left);
  }

  /** Notes a release, while the node holds {@code held} permits. */
  synchronized Freed release(int permits, long held) {
    List<Permits> known = new ArrayList<>(1);
    int freed = permits;
    int left = permits;
    Acquire each = firstOpen((Acquire) PermitTrail.latest(this));
    for (; each != null && left > 0; each = firstOpen(each)) {
      int part = Math.min(left, each.unreleased);
      each.unreleased -= part;
      left -= part;
      if (each.isReturned) {
        freed -= takeReturned(part);
      } else {
        known.add(each.taken.part(part));
      }
    }
    PermitTrail.latest(this, each);
    // More than the node holds can only be for permits that have gone back.
    return new Freed(freed - takeReturned(Math.max(0, freed - held)), known);
  }

  private int takeReturned(long most) {
    int taken = (int) Math.min(most, returned);
    returned -= taken;
    return taken;
  }
}
