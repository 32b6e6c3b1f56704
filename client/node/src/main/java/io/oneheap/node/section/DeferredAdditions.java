package io.oneheap.node.section;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The writes to atomics, volatile fields and concurrent collections that a section has put off,
 * since each would save the writes before it. They hold no lock meanwhile. Only the strand's own
 * thread uses this, outside the core.
 */
public final class DeferredAdditions {
  /**
   * A call that takes no lock but the one named.
   *
   * @param changesNothing tells, without waiting, that the call is sure to do nothing just now
   */
  public record Addition(Handle lock, Runnable call, BooleanSupplier changesNothing) {}

  /** How long their thread may sleep or spin, before it is taken to be waiting for a reply. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** No round of a loop counts for more, since the thread may have been paused in it. */
  private static final long MAX_ROUND_NANOS = LIMIT_NANOS / 20;

  /** Bounds their memory, where a loop adds to the same few counters. */
  private static final int MAX_CALLS = 1 << 18;

  /** Their batch needs all their locks at once. */
  private static final int MAX_LOCKS = 1024;

  /** Counts the strands that have any. A thread needs to see only its own changes to this. */
  private static int strands;

  private @Nullable List<Addition> additions;
  private @Nullable Consumer<List<Addition>> maker;
  private Set<Handle> locks = Set.of();
  private long idleNanos;

  /** Whether the thread has looked at a clock since its last addition, and when. */
  private boolean hasLooked;

  private long lookedAtNanos;

  /** When the first of them was put off. */
  private long beganNanos;

  /** Null unless two of the block's additions have had one lock. */
  private @Nullable Progress progress;

  /** Returns false if it is sure that the current thread has none. */
  public static boolean mayExist() {
    return strands != 0;
  }

  private static synchronized void count(int change) {
    strands += change;
  }

  public boolean isEmpty() {
    return additions == null;
  }

  /** Puts one off, until {@code maker} is given them all. */
  public void add(Addition addition, Consumer<List<Addition>> maker) {
    if (additions == null) {
      this.maker = maker;
      additions = new ArrayList<>(2);
      locks = new HashSet<>(4);
      idleNanos = 0;
      beganNanos = System.nanoTime();
      count(1);
    }
    hasLooked = false;
    additions.add(addition);
    locks.add(addition.lock);
  }

  /** Precedes putting off a write to one value. Returns whether to {@link #saveProgress} next. */
  public boolean showProgress(
      Strand strand, Handle lock, String name, boolean overwrites, Supplier<Duration> clock) {
    if (progress == null && !areOn(lock)) {
      return false;
    }
    Hold block = strand.holds.all().get(0);
    if (progress == null || progress.block != block) {
      progress = areOn(lock) ? new Progress(block, beganNanos) : null;
    }
    return progress != null
        && progress.isDue(lock, name, overwrites ? 0 : strand.writes().count(), clock);
  }

  /** Does {@link #save}, and goes on watching the block's {@link Progress}. */
  public void saveProgress() {
    Progress watched = progress;
    save();
    progress = watched;
  }

  public boolean areOn(Handle lock) {
    return locks.contains(lock);
  }

  /** Returns whether one more may wait. */
  public boolean haveRoom() {
    return additions == null || (additions.size() < MAX_CALLS && locks.size() < MAX_LOCKS);
  }

  /** Returns whether this many more locks would fit. */
  public boolean haveRoomFor(int moreLocks) {
    return locks.size() + moreLocks <= MAX_LOCKS;
  }

  /** Returns the set of the stripes of their locks. */
  public long stripes(ToIntFunction<Handle> stripeOf) {
    long stripes = 0;
    for (Handle lock : locks) {
      stripes |= 1L << stripeOf.applyAsInt(lock);
    }
    return stripes;
  }

  /**
   * Precedes a sleep, or with no time a look at a clock or a round of a loop that waits. Returns
   * whether they must be saved first. The time between two looks counts as spinning, unless the
   * thread has made an addition or waited for the heap meanwhile.
   */
  public boolean areDueBefore(long sleepNanos, long nowNanos, Stall stall) {
    if (additions == null) {
      return false;
    } else if (sleepNanos >= LIMIT_NANOS) {
      return true;
    }
    long sleep = Math.max(0, sleepNanos);
    long round = hasLooked ? nowNanos - lookedAtNanos : 0; // Negative ahead of a counted sleep.
    if (round > 0 && stall.sinceNanos() - lookedAtNanos < 0) {
      idleNanos += Math.min(round, MAX_ROUND_NANOS);
    }
    idleNanos += sleep;
    hasLooked = true;
    lookedAtNanos = nowNanos + Math.max(sleep, -round);
    return idleNanos >= LIMIT_NANOS;
  }

  /** Makes them, and saves them in one batch with the strand's drafts. */
  public void save() {
    List<Addition> due = additions;
    if (due != null) {
      additions = null;
      locks = Set.of();
      progress = null;
      count(-1);
      requireNonNull(maker).accept(due);
    }
  }

  /** Does {@link #save} where an exception would skip an unlock. */
  @SuppressWarnings("EmptyCatch")
  public void saveBeforeUnlock() {
    try {
      save();
    } catch (HeapException e) {
      // The section has failed, so its release throws this.
    }
  }
}
