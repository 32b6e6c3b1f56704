package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.object.Lock;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Shipment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one strand holds, in the order that it took them. Only its own calls change them,
 * perhaps with no mutex. Other threads may then use {@link #on} and {@link #snapshot}.
 */
public final class Holds {
  private static final VarHandle HOLDS = MethodHandles.arrayElementVarHandle(Hold[].class);

  /** The write locks that were left within an atomic stretch, and are released after it. */
  public final Set<Handle> kept = new LinkedHashSet<>();

  public final Listing listing = new Listing();

  /** Whether this is a thread's own strand, whose locks no other thread would release. */
  public boolean endWithThread;

  public @Nullable MonitorBlock innermostBlock;

  private @Nullable Hold[] holds = new Hold[4];
  private int count;

  private int writeHolds;
  private long stripes;

  /** The write locks among the first {@link #chained} holds. */
  private @Nullable HeldLock chain;

  private int chained;

  public int count() {
    return count;
  }

  /** Returns a hold by its place, which must be below the {@link #count}. */
  public Hold get(int index) {
    return Objects.requireNonNull(holds[index]);
  }

  /** Returns whether one more hold can be added with no mutex. */
  public boolean hasRoom() {
    return count < holds.length;
  }

  /** Returns whether a hold can be removed with no mutex. At most one other then moves. */
  public boolean isAmongLastTwo(Hold hold) {
    return holds[count - 1] == hold || holds[count - 2] == hold;
  }

  int writeCount() {
    return writeHolds;
  }

  /** Returns the set of the stripes of these locks, and of those left since {@link #vouched}. */
  public long stripes() {
    return count == 0 ? 0 : stripes;
  }

  /** Notes that a release has checked the leases behind all that was read so far. */
  public void vouched() {
    stripes = heldStripes();
  }

  /** Returns the set of the stripes of these locks, and of those that they stand for. */
  public long heldStripes() {
    long held = 0;
    for (int i = 0; i < count && held != stripes; i++) {
      held |= get(i).stripes();
    }
    return held;
  }

  /** Does {@link #heldStripes} for a strand that may have yet to {@link #followMoves}. */
  public long findStripes() {
    long held = 0;
    for (int i = 0; i < count; i++) {
      held |= get(i).stripes();
    }
    return held;
  }

  /** Adds the stripes that its locks have moved to. The old ones have vouched for its reads. */
  void followMoves() {
    stripes |= findStripes();
  }

  /** Returns a view, for the strand's own calls and for those of its tasks. */
  public List<Hold> all() {
    return new AbstractList<>() {
      @Override
      public Hold get(int index) {
        return Holds.this.get(Objects.checkIndex(index, count));
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  /** Returns those that the strand keeps throughout the call, and perhaps some others. */
  public List<Hold> snapshot() {
    List<Hold> found = new ArrayList<>();
    for (int index = count - 1; index >= 0; index--) {
      Hold hold = (Hold) HOLDS.getAcquire(holds, index);
      if (hold != null && (found.isEmpty() || found.get(found.size() - 1) != hold)) {
        found.add(hold);
      }
    }
    Collections.reverse(found);
    return found;
  }

  public @Nullable Hold on(Handle handle) {
    // Only this strand's own calls can change the answer, so a stale read of the lock is harmless.
    Lock lock = count == 0 ? null : handle.lock;
    if (lock == null || !lock.isHeld()) {
      return null;
    }
    // Blocks leave their newest lock first, and a bulk write leaves the oldest of its many.
    Hold hold = holds[0];
    for (int index = count - 1; hold == null || hold.lock != lock; index--) {
      if (index < 0) {
        return null;
      }
      hold = (Hold) HOLDS.getAcquire(holds, index); // Downwards, as holds move.
    }
    return hold;
  }

  public Hold require(Handle handle) {
    Hold hold = on(handle);
    if (hold == null) {
      throw new IllegalMonitorStateException("The thread does not hold this shared lock.");
    }
    return hold;
  }

  public void add(Hold hold) {
    stripes = stripes() | hold.stripes();
    if (!hasRoom()) {
      holds = Arrays.copyOf(holds, 2 * count);
    }
    holds[count++] = hold;
    writeHolds += hold.mode == Mode.WRITE ? 1 : 0;
  }

  /** Has a held lock stand for those that other strands hold on this one's behalf. */
  public void standFor(Handle own, List<Handle> others) {
    Hold hold = require(own);
    hold.standsFor = others.stream().map(other -> other.lock).filter(Objects::nonNull).toList();
    stripes |= hold.stripes();
  }

  public void downgrade(Hold hold) {
    hold.mode = Mode.READ;
    forgetChain();
    writeHolds--;
  }

  /** Returns the write locks. If the strand has tasks, call it under the node's mutex. */
  public @Nullable HeldLock writeLocks() {
    for (; chained < count; chained++) {
      Hold hold = get(chained);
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
    int last = count - 1;
    int index = holds[0] == hold ? 0 : last;
    while (holds[index] != hold) {
      index--;
    }
    if (index < last) {
      System.arraycopy(holds, index + 1, holds, index, last - index);
    }
    HOLDS.setRelease(holds, last, (Hold) null);
    count = last;
    forgetChain();
    writeHolds -= hold.mode == Mode.WRITE ? 1 : 0;
  }

  void noticed(long now) {
    for (int i = count - 1; i >= 0 && get(i).noticedAt > now; i--) {
      get(i).noticedAt = now;
    }
  }

  /** Notes that the work so far, which makes this many {@link Writes#steps}, leaves to be saved. */
  public void sendingPart(long now, long steps) {
    for (int i = count - 1; i >= 0 && get(i).partSentAt > now; i--) {
      get(i).partSentAt = now;
      get(i).stepsInPart = steps;
    }
  }

  public boolean isAnyBackdated() {
    return all().stream().anyMatch(hold -> hold.isBackdated);
  }

  /** Returns the locks as a section that runs elsewhere, or speculates, counts them. */
  public List<Shipment.HeldLock> forShipment() {
    List<Shipment.HeldLock> locks = new ArrayList<>(count());
    for (Hold hold : all()) {
      locks.add(new Shipment.HeldLock(hold.lock.handle.id(), hold.mode, hold.depth));
    }
    return locks;
  }
}
