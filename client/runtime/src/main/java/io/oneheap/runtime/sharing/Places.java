package io.oneheap.runtime.sharing;

import io.oneheap.node.conflicts.LocalLockCheck;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.SeenValues;
import io.oneheap.node.strand.Strand;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link SeenValues} which part of a whole version the program has used. It does nothing
 * unless the thread holds an unshared lock. A key's slot is that of its value, and is negative if
 * the key is absent. Not for programs.
 */
public final class Places {
  /** A read of more slots than this notes none of them. */
  private static final int MAX_SLOTS = 1 << 12;

  private Places() {}

  public static boolean areNoted() {
    return Shared.node().strand().reads.early.isOn();
  }

  /** Follows the read of a field, of an array's element or of an atomic. Returns the version. */
  public static Slots sawSlot(Handle object, Slots version, int slot) {
    LocalLockCheck.saw(Shared.node().strand(), object, version, slot);
    return version;
  }

  /** Follows a copy of some slots, as by {@code clone}. Returns the version. */
  public static Slots sawSlots(Handle object, Slots version, int from, int to) {
    Strand strand = Shared.node().strand();
    if (to - from > MAX_SLOTS) {
      strand.reads.early.values.forget(object.id());
    } else if (strand.reads.early.isOn()) {
      IntStream.range(from, to).forEach(slot -> LocalLockCheck.saw(strand, object, version, slot));
    }
    return version;
  }

  public static Slots sawAll(Handle object, Slots version) {
    return sawSlots(object, version, 0, version.length());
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
