package io.oneheap.node.section;

import io.oneheap.node.object.Fields;
import io.oneheap.protocol.Mode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A strand's place in the node's list of those that may hold a lock. The engine finds every open
 * section there, so a thread takes a lock through its lane only while it cannot be taken off.
 */
public final class Listing {
  private static final int UNLISTED = 0;
  private static final int LISTED = 1;
  private static final int ENTERING = 2;
  private static final VarHandle STATE = Fields.find(MethodHandles.lookup(), "state", int.class);

  private volatile int state;

  // Only the strand's own calls add to these. They may wrap round.
  private int entries;
  private int writeEntries;

  // The engine's.
  private int entriesAtTick;
  private int writeEntriesTaken;
  private int idleTicksLeft;

  /** For the engine, in a call of the strand's own. Returns whether it was not listed before. */
  public boolean list() {
    boolean isNew = state == UNLISTED;
    if (isNew) {
      state = LISTED;
    }
    return isNew;
  }

  /** Returns whether the strand is listed. It then stays so until {@link #endEntry}. */
  public boolean beginEntry() {
    return STATE.compareAndSet(this, LISTED, ENTERING);
  }

  public void endEntry() {
    STATE.setRelease(this, LISTED);
  }

  /** Returns whether the strand is now off the list. It stays if it holds a lock, or takes one. */
  public boolean unlistUnlessInside(Holds holds) {
    if (!STATE.compareAndSet(this, LISTED, UNLISTED)) {
      return false;
    } else if (holds.count() > 0) {
      state = LISTED;
      return false;
    }
    return true;
  }

  public void entered(Mode mode) {
    entries++;
    writeEntries += mode == Mode.WRITE ? 1 : 0;
  }

  /**
   * Counts a tick. A strand is idle once it has taken no lock for as many ticks as it has ever
   * taken locks, up to a limit. So threads that serve one request each do not pile up.
   */
  public boolean isIdleAfterTick(int maxTicks) {
    int now = state == ENTERING ? entries + 1 : entries;
    if (now != entriesAtTick) {
      entriesAtTick = now;
      idleTicksLeft = now < 0 ? maxTicks : Math.min(now, maxTicks);
    }
    idleTicksLeft = Math.max(0, idleTicksLeft - 1);
    return idleTicksLeft == 0;
  }

  /** Returns how many write locks the strand has taken since the last call. */
  public int takeWriteEntries() {
    int added = writeEntries - writeEntriesTaken;
    writeEntriesTaken += added;
    return added;
  }
}
