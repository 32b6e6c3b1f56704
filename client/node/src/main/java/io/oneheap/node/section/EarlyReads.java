package io.oneheap.node.section;

import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Horizon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a thread has read ahead of its section, under an unshared lock that it still holds. In one
 * JVM that lock would keep the values good until the section wrote, but it stops no other node.
 *
 * <p>Such a lock may be held for good. So a read counts only until the thread synchronizes with
 * other nodes, which may pass the object on, or until it pauses and reads the object again. Only
 * its {@link SeenValues} count for as long as the lock.
 */
public final class EarlyReads {
  private static final long OFF = -1;

  /** The thread's own, if the strand is a thread's. */
  public UnsharedLocks locks = new UnsharedLocks();

  public final SeenValues values = new SeenValues();

  /** Whether the node's list of the strands that have such reads has this one. */
  public boolean isListed;

  /** Set if this is no thread's, and only keeps changes dated for those tasks. */
  @Nullable LentLocks kept;

  /** The stretch of locks for which the node dates changes, and since when. */
  private long stretch = OFF;

  private long start;

  /** By object, on the {@link ChangeClock}. Changed under this object's monitor. */
  private volatile @Nullable Long2LongMap times;

  /** The objects that the thread has read since it last paused. */
  private @Nullable LongSet sincePause;

  public boolean isOn() {
    return locks.any() && stretch == locks.stretch;
  }

  boolean isDue() {
    return locks.any() && stretch != locks.stretch;
  }

  /** Returns whether the thread has yet to begin, though others may have read for it. */
  public boolean isBehindTasks() {
    return isDue() && locks.lent() != null;
  }

  /** Returns what a task that is handed over now holds too, or null. */
  public Reader.@Nullable Loan lend() {
    if (!locks.any()) {
      return null;
    } else if (locks.lent() == null) {
      locks.lent(new LentLocks(locks), isOn() ? values.reader : new Reader());
    }
    return locks.report();
  }

  void begin(long now) {
    begin(now, locks.stretch, locks.reader());
  }

  void begin(long now, long number, Reader reader) {
    forget();
    values.reader = reader;
    stretch = number;
    start = now;
  }

  /** Returns all that the node must date changes for, now that this has begun. */
  public List<EarlyReads> withKeeper() {
    LentLocks lent = locks.lent();
    return lent == null ? List.of(this) : List.of(this, lent.keeperFrom(start));
  }

  public void end() {
    forget();
    values.reader = new Reader();
    stretch = OFF;
  }

  public long start() {
    return start;
  }

  synchronized void add(long id, long time, boolean afterPause) {
    Long2LongMap all = times;
    if (all == null) {
      all = new Long2LongOpenHashMap(4);
      times = all;
    }
    if (afterPause || sincePause == null) {
      sincePause = new LongOpenHashSet(4);
    }
    if ((all.size() < ReadList.MAX_OBJECTS || all.containsKey(id)) && sincePause.add(id)) {
      all.put(id, time);
    }
  }

  void forget() {
    if (times != null) {
      synchronized (this) {
        times = null;
        sincePause = null;
      }
    }
  }

  /** Returns what the read that counts showed of an object, or null if there was none. */
  public @Nullable Horizon of(long id) {
    Long2LongMap all = times; // Only the caller's thread adds to it.
    return all != null && isOn() && all.containsKey(id)
        ? new Horizon(all.get(id), Dependencies.NONE)
        : null;
  }

  public synchronized void addIdsTo(LongSet read) {
    Long2LongMap all = times;
    if (all != null) {
      read.addAll(all.keySet());
    }
    values.reader.places.addIdsTo(read);
    if (kept != null) {
      kept.addIdsTo(read);
    }
  }
}
