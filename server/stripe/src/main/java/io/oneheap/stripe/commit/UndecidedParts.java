package io.oneheap.stripe.commit;

import io.oneheap.protocol.Part;
import io.oneheap.stripe.log.PartId;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The saved parts that have no saved outcome, as the front knows them. It counts each from when its
 * record is saved, though the back may yet refuse it.
 */
public final class UndecidedParts {
  private final Map<PartId, Part> parts = new HashMap<>();

  /** For each lock, how many of them name it. */
  private final Long2IntOpenHashMap namedLocks = new Long2IntOpenHashMap();

  UndecidedParts(SavedParts inherited) {
    inherited.undecided().forEach(each -> add(each.id, each.part));
  }

  void add(PartId id, Part part) {
    parts.put(id, part);
    part.locks().forEach(lock -> namedLocks.addTo(lock, 1));
  }

  /** Returns the locks that the part held up, if it was here. */
  List<Long> remove(PartId id) {
    Part part = parts.remove(id);
    List<Long> locks = part == null ? List.of() : part.locks();
    for (long lock : locks) {
      if (namedLocks.addTo(lock, -1) == 1) {
        namedLocks.remove(lock);
      }
    }
    return locks;
  }

  /** Returns whether one was published under a lock. */
  public boolean holdsUp(long lock) {
    return !parts.isEmpty() && namedLocks.containsKey(lock);
  }

  /** Returns whether one is a speculation's. */
  public boolean isSpeculation(PartId id) {
    Part part = parts.get(id);
    return part != null && part.reads() != null;
  }
}
