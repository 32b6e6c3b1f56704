package io.oneheap.node.section;

import static java.util.concurrent.ConcurrentHashMap.newKeySet;

import io.oneheap.node.object.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What an atomic body has read of one skip list or copy-on-write list. It keeps the versions, and
 * compares keys only once an entry turns out to have changed, since that calls the program. The
 * body's tasks may note reads too. Only its own thread uses the rest.
 */
public final class EntryReads {
  /** Stands for the key of a read that is of more than one entry. */
  public enum Many {
    /** It tells which keys there are, as a size does, and gives no value. */
    KEYS,
    ALL
  }

  /** The entry that is about to be written. */
  public interface Entry {
    Object key();

    /** Returns its stored value, or null. */
    @Nullable Object in(Slots version);

    boolean hasKey(Object other);
  }

  /** Bounds the memory. Further reads count for all entries. */
  private static final int MAX_READS = 1 << 16;

  /** {@code writeLocks} is how many the body had by then. */
  private record Read(Object key, boolean givesValue, int writeLocks) {}

  /** Comparing two versions would walk them. */
  private record Version(Slots slots) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Version version && version.slots == slots;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(slots);
    }
  }

  private final BodyReads body;
  private final Map<Version, Set<Read>> reads = new ConcurrentHashMap<>(2);

  /** The keys that the body has removed without seeing their changed values. */
  private final List<Object> dropped = new ArrayList<>(0);

  private boolean isCleared;

  /** As the body locked it to write. */
  private @Nullable Slots locked;

  EntryReads(BodyReads body) {
    this.body = body;
  }

  void saw(Slots version, Object key, boolean givesValue, int writeLocks) {
    Set<Read> all = reads.computeIfAbsent(new Version(version), any -> newKeySet(2));
    all.add(
        all.size() < MAX_READS
            ? new Read(key, givesValue, writeLocks)
            : new Read(Many.ALL, false, writeLocks));
  }

  /** Follows taking the write lock, while the body has not changed the collection. */
  public void locked(Slots version) {
    locked = version;
  }

  /** Precedes a removal that does not give the program the value. */
  public void dropping(Entry entry, Slots present, long ownLock) {
    if (losesChange(entry, present, true, ownLock)) {
      dropped.add(entry.key());
    }
  }

  public void clearing() {
    isCleared = true;
  }

  /** Tells whether a store would undo a change unseen. A plain one ignores the present value. */
  public boolean losesChange(Entry entry, Slots present, boolean isPlain, long ownLock) {
    if (dropped.stream().anyMatch(entry::hasKey)) {
      return true;
    } else if (locked == null || !(isPlain || isCleared) || isOnlyReadAs(locked)) {
      return false;
    }
    Object found = entry.in(locked);
    Object now = entry.in(present);
    // Any other change by the body has shown it the value.
    return ((isCleared && now == null) || (isPlain && Objects.equals(found, now)))
        && hasMissed(entry, found, ownLock);
  }

  private boolean isOnlyReadAs(Slots version) {
    return reads.size() == 1 && reads.containsKey(new Version(version));
  }

  private boolean hasMissed(Entry entry, @Nullable Object found, long ownLock) {
    List<Set<Read>> current = new ArrayList<>();
    int staleAt = -1;
    boolean hasStaleKeys = false;
    for (Map.Entry<Version, Set<Read>> each : reads.entrySet()) {
      Object seen = entry.in(each.getKey().slots);
      if (Objects.equals(seen, found)) {
        current.add(each.getValue());
        continue;
      }
      for (Read read : each.getValue()) {
        if (read.key == Many.KEYS) {
          hasStaleKeys |= (seen == null) != (found == null);
        } else if (read.key == Many.ALL || entry.hasKey(read.key)) {
          staleAt = Math.max(staleAt, read.writeLocks);
        }
      }
    }
    if (staleAt < 0 && !hasStaleKeys) {
      return false;
    }
    int gotAt =
        current.stream()
            .flatMap(Set::stream)
            .filter(read -> read.givesValue && entry.hasKey(read.key))
            .mapToInt(Read::writeLocks)
            .max()
            .orElse(-1);
    return staleAt < 0 ? gotAt < 0 : body.furtherLock(staleAt, gotAt, ownLock) == null;
  }
}
