package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.RememberedVersion;
import io.oneheap.node.object.Slots;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's table from hash codes to the slots where a map's key may be. It only ever gains
 * candidates, and the caller checks each against its own version. So one table serves every version
 * that it has been told of, and threads that read different versions need no lock.
 *
 * <p>Candidates that no version needs any more stay until the index is worn out and replaced.
 */
final class KeyIndex {
  static final int ABSENT = -1;

  /** Each cell is 0, or a hash code above a slot number, which is never 0. Half stay empty. */
  private final AtomicLongArray cells;

  private final AtomicInteger room;

  /**
   * Probes left before a new index is the cheaper choice, as when one key moves again and again.
   */
  private final AtomicLong patience = new AtomicLong();

  private volatile boolean built;

  private final RememberedVersion latest = new RememberedVersion();

  KeyIndex(int entries) {
    cells = new AtomicLongArray(Integer.highestOneBit(3 * entries) << 1);
    room = new AtomicInteger(cells.length() / 2);
  }

  /** Returns a version whose keys are all here, to compare the next with. */
  @Nullable Slots latest() {
    return latest.get();
  }

  void covers(Slots version) {
    latest.set(version);
    if (!built) {
      built = true;
      patience.set(4L * cells.length() - patience.get());
    }
  }

  boolean isWornOut() {
    return room.get() < 0 || (built && patience.get() < 0);
  }

  /** Adds a candidate. If there is no room, the index is worn out instead. */
  void add(int hashCode, int slot) {
    long candidate = (long) hashCode << Integer.SIZE | slot;
    for (int at = home(hashCode); room.get() >= 0; at = next(at)) {
      long cell = cells.get(at);
      if (cell == 0 && room.decrementAndGet() >= 0) {
        cell = cells.compareAndExchange(at, 0, candidate);
      }
      if (cell == 0 || cell == candidate) {
        return;
      }
      patience.decrementAndGet();
    }
  }

  /** Returns the first candidate that {@code holdsKey} accepts, or {@link #ABSENT}. */
  int find(int hashCode, IntPredicate holdsKey) {
    for (int at = home(hashCode); ; at = next(at)) {
      long cell = cells.get(at);
      if (cell == 0) {
        return ABSENT;
      }
      if (cell >> Integer.SIZE == hashCode && holdsKey.test((int) cell)) {
        return (int) cell;
      }
    }
  }

  private int home(int hashCode) {
    return (hashCode * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(cells.length() - 1);
  }

  private int next(int at) {
    return (at + 1) & (cells.length() - 1);
  }
}
