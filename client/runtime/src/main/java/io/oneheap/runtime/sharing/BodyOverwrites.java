package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.BodyReads;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.Strand;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an atomic body's plain write of an atomic or a volatile field whose value has changed
 * since the body read it. Such a read keeps no lock: two bodies that had kept theirs would wait for
 * each other to write. Once a body has changed a place, it has that lock to its end. {@link
 * EntryOverwrites} does the same for skip lists and copy-on-write lists, and {@code KeyOverwrites}
 * for concurrent maps. Outside a body all of this does nothing. Not for programs.
 */
public final class BodyOverwrites {
  private BodyOverwrites() {}

  /** What the body has written itself is no read of another thread's value. */
  private static void taskSaw(Strand task, Handle lock, long id, int slot, long digest) {
    BodyReads reads = task.work().parentsBodyReads();
    if (reads != null && !Shared.node().lookUps.isKeptByParent(task, lock)) {
      reads.taskSaw(id, slot, digest);
    }
  }

  public static boolean isInBody() {
    return Shared.node().strand().work().bodyReads() != null;
  }

  /** Follows the read of an atomic or a volatile field. Returns the version. */
  public static Slots sawSlot(Handle object, Slots version, int slot) {
    Strand strand = Shared.node().strand();
    BodyReads reads = strand.work().bodyReads();
    if (reads == null && strand.work().parentsBodyReads() != null) {
      Handle guard = Shared.node().guardOf(object);
      taskSaw(strand, guard, object.id(), slot, SeenValues.digest(version, slot));
    } else if (reads == null || strand.work().hasDraftOf(object, slot)) {
      return version;
    } else if (reads.hasRead(object.id(), slot)) {
      long guard = Shared.node().guardOf(object).id();
      reads.sawAgain(object.id(), slot, () -> SeenValues.digest(version, slot), guard);
    } else {
      reads.saw(object.id(), slot, SeenValues.digest(version, slot));
    }
    return version;
  }

  /** Precedes a {@code set} or a volatile write, under the object's guard. */
  public static void beforeSet(Strand strand, Handle object, int slot, String what) {
    BodyReads reads = strand.work().bodyReads();
    if (reads != null
        && reads.hasRead(object.id(), slot)
        && !strand.work().hasDraftOf(object, slot)
        && reads.hasChanged(
            object.id(), slot, SeenValues.digest(Shared.node().read(strand, object), slot))) {
      throw Shared.node().blocks.refuseOverwrite(strand, Shared.node().guardOf(object), what);
    }
  }

  /** Makes the look with which a plain write begins. The value that it writes rests on nothing. */
  public static <T extends @Nullable Object> T unnoted(Supplier<T> look) {
    return Shared.node().strand().work().<T>withoutBodyReads(look);
  }
}
