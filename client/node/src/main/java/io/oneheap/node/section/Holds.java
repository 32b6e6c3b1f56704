package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.object.Lock;
import io.oneheap.protocol.Mode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one strand holds, in the order that it took them. Only its own calls change them.
 */
public final class Holds {
  /** The write locks that were left within an atomic stretch, and are released after it. */
  public final Set<Handle> kept = new LinkedHashSet<>();

  /** Whether the node's list of strands that hold or await a lock has this one. */
  public boolean isListed;

  /** Whether this is a thread's own strand, whose locks no other thread would release. */
  public boolean endWithThread;

  public @Nullable MonitorBlock innermostBlock;

  private final List<Hold> holds = new ArrayList<>(2);
  private int writeHolds;
  private long stripes;

  /** The write locks among the first {@link #chained} holds. */
  private @Nullable HeldLock chain;

  private int chained;

  public int count() {
    return holds.size();
  }

  int writeCount() {
    return writeHolds;
  }

  /** Returns the set of the stripes of these locks, and of those left since {@link #vouched}. */
  public long stripes() {
    return holds.isEmpty() ? 0 : stripes;
  }

  /** Notes that a release has checked the leases behind all that was read so far. */
  public void vouched() {
    long held = 0;
    for (int i = 0; i < holds.size() && held != stripes; i++) {
      held |= holds.get(i).stripes;
    }
    stripes = held;
  }

  public List<Hold> all() {
    return holds;
  }

  public @Nullable Hold on(Handle handle) {
    // Only this strand's own calls can change the answer, so a stale read of the lock is harmless.
    Lock lock = handle.lock;
    int index = lock != null && lock.isHeld() ? indexOf(lock) : -1;
    return index < 0 ? null : holds.get(index);
  }

  /** Blocks leave their newest lock first, and a bulk write leaves the oldest of its many. */
  private int indexOf(Lock lock) {
    if (!holds.isEmpty() && holds.get(0).lock == lock) {
      return 0;
    }
    int index = holds.size() - 1;
    while (index >= 0 && holds.get(index).lock != lock) {
      index--;
    }
    return index;
  }

  public Hold require(Handle handle) {
    Hold hold = on(handle);
    if (hold == null) {
      throw new IllegalMonitorStateException("The thread does not hold this shared lock.");
    }
    return hold;
  }

  public void add(Hold hold) {
    stripes = stripes() | hold.stripes;
    holds.add(hold);
    writeHolds += hold.mode == Mode.WRITE ? 1 : 0;
  }

  /** Has a held lock stand for those that other strands hold on this one's behalf. */
  public void standFor(Handle own, List<Handle> others) {
    Hold hold = require(own);
    hold.standsFor = others.stream().map(other -> other.lock).filter(Objects::nonNull).toList();
    hold.standsFor.forEach(lock -> hold.stripes |= 1L << lock.stripe);
    stripes |= hold.stripes;
  }

  public void downgrade(Hold hold) {
    hold.mode = Mode.READ;
    forgetChain();
    writeHolds--;
  }

  /** Returns the write locks. Call it under the node's mutex. */
  public @Nullable HeldLock writeLocks() {
    for (; chained < holds.size(); chained++) {
      Hold hold = holds.get(chained);
      if (hold.mode == Mode.WRITE) {
        chain = new HeldLock(hold.lock.handle.id(), hold.horizon, chain);
      }
    }
    return chain;
  }

  private void forgetChain() {
    chain = null;
    chained = 0;
  }

  public void remove(Hold hold) {
    holds.remove(indexOf(hold.lock));
    forgetChain();
    writeHolds -= hold.mode == Mode.WRITE ? 1 : 0;
  }

  void noticed(long now) {
    for (int i = holds.size() - 1; i >= 0 && holds.get(i).noticedAt > now; i--) {
      holds.get(i).noticedAt = now;
    }
  }

  /** Notes that the work so far, which makes this many {@link Writes#steps}, leaves to be saved. */
  public void sendingPart(long now, long steps) {
    for (int i = holds.size() - 1; i >= 0 && holds.get(i).partSentAt > now; i--) {
      holds.get(i).partSentAt = now;
      holds.get(i).stepsInPart = steps;
    }
  }

  public boolean isAnyBackdated() {
    return holds.stream().anyMatch(hold -> hold.isBackdated);
  }
}
