package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Finds, with no mutex, the cached locks that have been {@link Handle#quiet}. A search that races a
 * change may miss one, and its thread then asks the core.
 */
@SuppressWarnings("ReferenceEquality") // Comparing ids would load the other handle.
public final class QuietLocks {
  /** Probed in order, and at most a quarter full: each probe loads a handle. */
  private volatile @Nullable Handle[] locks = new Handle[16];

  private int size;

  QuietLocks() {}

  /** Returns the id's handle if it is known to be quiet. Any thread may call this. */
  public @Nullable Handle find(long id) {
    @Nullable Handle[] table = locks;
    int mask = table.length - 1;
    for (int at = home(id), end = at + mask; at != end; at++) {
      Handle lock = table[at & mask];
      if (lock == null || lock.id() == id) {
        return lock != null && lock.quiet ? lock : null;
      }
    }
    return null;
  }

  /** Notes that a cached lock is quiet now. */
  public void add(Handle lock) {
    if (!lock.isListedQuiet) {
      lock.isListedQuiet = true;
      if (4 * ++size > locks.length) {
        grow();
      }
      insert(locks, lock);
    }
    lock.quiet = true;
  }

  /** Closes the gap with any later entry that would otherwise be cut off from its home. */
  void remove(Handle lock) {
    if (!lock.isListedQuiet) {
      return;
    }
    lock.isListedQuiet = false;
    size--;
    @Nullable Handle[] table = locks;
    int mask = table.length - 1;
    int gap = home(lock.id()) & mask;
    while (table[gap] != lock) {
      gap = (gap + 1) & mask;
    }
    for (int at = (gap + 1) & mask; ; at = (at + 1) & mask) {
      Handle later = table[at];
      if (later == null) {
        break;
      } else if (((at - home(later.id())) & mask) >= ((at - gap) & mask)) {
        table[gap] = later;
        gap = at;
      }
    }
    table[gap] = null;
  }

  private void grow() {
    @Nullable Handle[] grown = new Handle[2 * locks.length];
    for (Handle lock : locks) {
      if (lock != null) {
        insert(grown, lock);
      }
    }
    locks = grown;
  }

  private static void insert(@Nullable Handle[] table, Handle lock) {
    int at = home(lock.id());
    while (table[at & (table.length - 1)] != null) {
      at++;
    }
    table[at & (table.length - 1)] = lock;
  }

  private static int home(long id) {
    return (int) HashCommon.mix(id);
  }
}
