package io.oneheap.runtime.sharing;

import io.oneheap.node.conflicts.LocalLockCheck;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.SeenValues;
import io.oneheap.node.strand.Strand;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link SeenValues} which part of a whole version the program has used. It does nothing
 * unless the thread holds an unshared lock. A key's slot is that of its value, and is negative if
 * the key is absent. Not for programs.
 */
public final class Places {
  private Places() {}

  public static boolean areNoted() {
    return Shared.node().strand().reads.early.isOn();
  }

  /** Follows the read of a field, of an array's element or of an atomic. Returns the version. */
  public static Slots sawSlot(Handle object, Slots version, int slot) {
    LocalLockCheck.saw(Shared.node().strand(), object, version, slot);
    return version;
  }

  /** Follows the read of a map's key or a list's index. */
  public static void sawKey(long id, @Nullable Object key, Slots version, int slot) {
    Strand strand = Shared.node().strand();
    if (strand.reads.early.isOn()) {
      strand.reads.saw(strand.viewpoint(), id, SeenValues.digest(key), digest(version, slot));
    }
  }

  /** Makes the writes of a call, such as {@code put}, that stores a value whatever is there. */
  public static void overwrite(
      long id, @Nullable Object key, Slots version, int slot, Runnable writes) {
    if (!areNoted()) {
      writes.run();
      return;
    }
    SeenValues values = Shared.node().strand().reads.early.values;
    values.overwrite = new SeenValues.Overwrite(id, SeenValues.digest(key), digest(version, slot));
    try {
      writes.run();
    } finally {
      values.overwrite = null;
    }
  }

  private static long digest(Slots version, int slot) {
    return slot < 0 ? SeenValues.ABSENT : SeenValues.digest(version, slot);
  }
}
