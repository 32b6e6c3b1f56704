package io.oneheap.node.engine.locks;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.Strand;
import io.oneheap.node.section.UnsharedLocks;
import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An unshared lock keeps this node's other threads from what its holder has read. This keeps other
 * nodes from it too: the grant stays until the holder has written under it, or has let go. One that
 * has stayed for long goes anyway, and the check on lost updates then decides.
 */
public final class KeptGrants {
  private static final long MAX_TICKS = 250_000_000 / Ticks.NANOS;

  /** A thread keeps only its latest grants, so that a sweep does not hold up all that it passed. */
  private static final int MAX_EACH = 64;

  /** One thread's grants, in one stretch of its unshared locks. */
  private static final class Keeper {
    final Strand strand;
    final UnsharedLocks locks;
    final long stretch;
    final Object2LongLinkedOpenHashMap<Lock> sinceTick = new Object2LongLinkedOpenHashMap<>(2);

    Keeper(Strand strand) {
      this.strand = strand;
      locks = strand.reads.early.locks;
      stretch = locks.stretch();
    }

    boolean isOver() {
      return stretch != locks.stretch() || !locks.any();
    }
  }

  /** Has {@link #review()} called soon. A thread runs it, with no mutex, as it lets go. */
  public Runnable askForReview = () -> {};

  private final Map<Waiter, Keeper> keepers = new LinkedHashMap<>();
  private final Grants grants;
  private long ticks;

  KeptGrants(Grants grants) {
    this.grants = grants;
  }

  /**
   * Tells whether a read under this lock leaves its grant kept. The task of an executor with one
   * thread often only reports, so it keeps none that has been kept in vain.
   */
  public static boolean isKeptAfterRead(Strand strand, Handle lock) {
    UnsharedLocks locks = strand.reads.early.locks;
    return locks.any()
        && !strand.reads.early.values.isMuted
        && !(lock.isOnlyRead() && locks.isOnlyExecutor());
  }

  /** Hears that a thread with an unshared lock leaves a shared one. The caller advances that. */
  void left(Strand strand, Hold hold) {
    Lock lock = hold.lock;
    Keeper keeper = keepers.get(strand.waiter);
    if (keeper != null && keeper.isOver()) {
      review(keeper);
    }
    boolean wrote = hold.mode == Mode.WRITE && strand.writes().count() != hold.writesBefore;
    boolean isDone = wrote || strand.section.failure != null;
    boolean wasKept = lock.isKeptBy(strand.waiter);
    if (isDone && (wasKept || strand.reads.early.locks.isOnlyExecutor())) {
      lock.handle.noteUpdate();
    }
    if (wasKept && (isDone || (lock.isRecalled() && isOld(requireNonNull(keeper), lock)))) {
      remove(requireNonNull(keeper), lock);
    } else if (!isDone && !(wasKept && lock.isRecalled()) && isKeptAfterRead(strand, lock.handle)) {
      keep(strand, lock);
    }
  }

  private void keep(Strand strand, Lock lock) {
    Keeper keeper = keepers.computeIfAbsent(strand.waiter, any -> new Keeper(strand));
    keeper.sinceTick.putAndMoveToLast(lock, ticks);
    lock.keepFor(strand.waiter);
    review(lock);
    if (keeper.sinceTick.size() > MAX_EACH) {
      letGo(keeper, keeper.sinceTick.firstKey());
    }
  }

  /**
   * Follows a request for a kept lock, from any node. The caller advances it. Two nodes that kept
   * their read grants while they asked to write would wait for each other.
   */
  void review(Lock lock) {
    for (Waiter waiter : lock.keepers()) {
      Keeper keeper = requireNonNull(keepers.get(waiter));
      boolean upgrades = lock.granted() == Mode.READ && lock.isAwaitedBy(waiter, Mode.WRITE);
      if (lock.isRecalled()) {
        keeper.locks.whenLeft = askForReview;
      }
      if (keeper.isOver()) {
        lock.handle.noteOnlyRead();
        remove(keeper, lock);
      } else if (upgrades) {
        lock.handle.noteUpdate();
        if (lock.isRecalled()) {
          remove(keeper, lock);
        }
      }
    }
  }

  /** Lets go of the grants that need not stay, or have stayed too long. */
  public void review() {
    List.copyOf(keepers.values()).forEach(this::review);
  }

  private void review(Keeper keeper) {
    boolean isOver = keeper.isOver();
    for (Lock lock : List.copyOf(keeper.sinceTick.keySet())) {
      // Leaving a held lock would keep it anew, so that release decides.
      if (isOver || (isOld(keeper, lock) && keeper.strand.holds.on(lock.handle) == null)) {
        lock.handle.noteOnlyRead();
        letGo(keeper, lock);
      }
    }
  }

  /** Lets go of a thread's grants as it begins to wait for another node's change. */
  public void end(Strand strand) {
    Keeper keeper = keepers.get(strand.waiter);
    if (keeper != null) {
      List.copyOf(keeper.sinceTick.keySet()).forEach(lock -> letGo(keeper, lock));
    }
  }

  void tick() {
    ticks++;
    review();
  }

  private boolean isOld(Keeper keeper, Lock lock) {
    return ticks - keeper.sinceTick.getLong(lock) > MAX_TICKS;
  }

  private void letGo(Keeper keeper, Lock lock) {
    remove(keeper, lock);
    grants.advance(lock);
  }

  private void remove(Keeper keeper, Lock lock) {
    lock.stopKeeping(keeper.strand.waiter);
    keeper.sinceTick.removeLong(lock);
    if (keeper.sinceTick.isEmpty()) {
      keepers.remove(keeper.strand.waiter);
    }
  }
}
