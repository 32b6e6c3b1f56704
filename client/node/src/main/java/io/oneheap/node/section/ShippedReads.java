package io.oneheap.node.section;

import io.oneheap.node.object.Edit;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a section has read through its shipped and delegated calls. A later write may rest on such a
 * read, as on one of its own. The node never saw those versions, so only stamps describe them.
 */
public final class ShippedReads {
  /**
   * An object's first such read. It showed every change up to {@code stamp}, and those up to {@code
   * answered} that were made under the call's {@code lock}.
   *
   * @param overtaken the {@link #bitOf bits} of the slots that later calls of its run have written
   * @param held the thread's locks at that time
   */
  public record Read(long stamp, long answered, long lock, long overtaken, List<Hold> held) {
    /**
     * Returns whether the strand has had a lock ever since. Then no other thread's change was made
     * under it, though a run that served both threads names it.
     */
    public boolean isSpannedBy(Strand strand, long lockId) {
      return held.stream()
          .anyMatch(hold -> hold.lock.handle.id() == lockId && strand.holds.all().contains(hold));
    }
  }

  private final ReadList section;
  private @Nullable Long2ObjectMap<Read> reads;
  private final Map<Long, Set<Long>> laterLocks = new HashMap<>(0);

  ShippedReads(ReadList section) {
    this.section = section;
  }

  /** Slots share their bits, and {@link Edit#ANY_SLOT} has them all. */
  public static long bitOf(int slot) {
    return slot == Edit.ANY_SLOT ? -1 : 1L << (slot % Long.SIZE);
  }

  public void add(long id, Read read) {
    if (reads == null) {
      reads = new Long2ObjectOpenHashMap<>(8);
    }
    if (reads.putIfAbsent(id, read) == null) {
      section.addUnfollowed(id);
    } else if (reads.get(id).lock != read.lock) {
      addLock(id, read.lock);
    }
  }

  /** Notes a call's use of an object, which it may only have carried as a draft, and saved. */
  public void addLock(long id, long lock) {
    laterLocks.computeIfAbsent(id, first -> new LinkedHashSet<>()).add(lock);
  }

  /** Returns the locks of all the calls that have used an object. */
  public Set<Long> locksOf(long id) {
    Set<Long> locks = new LinkedHashSet<>(laterLocks.getOrDefault(id, Set.of()));
    Read first = of(id);
    if (first != null) {
      locks.add(first.lock);
    }
    return locks;
  }

  public @Nullable Read of(long id) {
    return reads == null ? null : reads.get(id);
  }

  public Map<Long, Read> all() {
    return reads == null ? Map.of() : reads;
  }

  void clear() {
    reads = null;
    laterLocks.clear();
  }
}
