package io.oneheap.runtime.collections.maps;

import static io.oneheap.runtime.collections.maps.SortedSlotMap.ENTRY_SLOTS;
import static io.oneheap.runtime.collections.maps.SortedSlotMap.HEADER_SLOTS;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.RememberedVersion;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.Shared;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a sorted map's keys are in this node's order, since another release may have
 * placed them. It compares all neighbours once, and after that each new key with its two.
 * Thread-safe.
 */
final class KeyOrder {
  private static final int ABSENT = -1;

  /** After this many removals in a row, the keys that follow may be taken for new ones. */
  private static final int MAX_GAP = 64;

  private final Contents contents;

  private final RememberedVersion inOrder = new RememberedVersion();

  KeyOrder(Contents contents) {
    this.contents = contents;
  }

  /** Throws unless a version can be searched. */
  void require(Slots version, Comparator<@Nullable Object> order) {
    Slots checked = inOrder.get();
    if (checked == version) {
      return;
    }
    ReadAhead keys = new ReadAhead(contents, ENTRY_SLOTS);
    int from = HEADER_SLOTS;
    boolean followsNew = false;
    for (int entry = HEADER_SLOTS; entry < version.length(); entry += ENTRY_SLOTS) {
      int was = checked == null ? ABSENT : formerPlace(version, entry, checked, from);
      if (entry > HEADER_SLOTS && (was == ABSENT || followsNew)) {
        Object before = contents.get(version, entry - ENTRY_SLOTS);
        Object key = checked == null ? keys.get(version, entry) : contents.get(version, entry);
        if (isMisplaced(before, key, order)) {
          throwUnlessMoved(version, entry, order);
        }
      }
      followsNew = was == ABSENT;
      if (checked != null && was != ABSENT) {
        int skipped = Math.max(0, version.sharedRun(entry, checked, was) - 1) / ENTRY_SLOTS;
        entry += skipped * ENTRY_SLOTS;
        from = was + (skipped + 1) * ENTRY_SLOTS;
      }
    }
    inOrder.set(version);
  }

  /** Looks for a key in another version: just after {@code from}, or as far from the end. */
  private static int formerPlace(Slots version, int entry, Slots other, int from) {
    Object key = version.get(entry);
    int end = Math.min(other.length(), from + MAX_GAP * ENTRY_SLOTS);
    for (int at = from; at < end; at += ENTRY_SLOTS) {
      if (Objects.equals(key, other.get(at))) {
        return at;
      }
    }
    int at = entry + other.length() - version.length();
    return at >= from && Objects.equals(key, other.get(at)) ? at : ABSENT;
  }

  /** An order that keeps ties may call each of two keys the greater. */
  private static boolean isMisplaced(
      @Nullable Object before, @Nullable Object key, Comparator<@Nullable Object> order) {
    return order.compare(before, key) >= 0 && order.compare(key, before) <= 0;
  }

  /** Another thread may have taken one of the two keys out, and then changed it. */
  private void throwUnlessMoved(Slots version, int entry, Comparator<@Nullable Object> order) {
    Object before = contents.get(version, entry - ENTRY_SLOTS);
    Object key = contents.get(version, entry);
    if (areStillNeighbours(version, entry)
        && isMisplaced(before, key, order)
        && areStillNeighbours(version, entry)) {
      throw new UnshareableException(
          ("This %s has %s before %s, but this node sorts them otherwise, so it cannot search it."
                  + " A key has changed in place, or a release has changed the order. Put the"
                  + " comparison or the enum's constants back in their old order, or copy the"
                  + " entries one by one into a new collection.")
              .formatted(contents.name(), before, key));
    }
  }

  private boolean areStillNeighbours(Slots version, int entry) {
    Slots latest = Shared.read(contents.handle());
    Object before = version.get(entry - ENTRY_SLOTS);
    Object key = version.get(entry);
    for (int at = HEADER_SLOTS + ENTRY_SLOTS; at < latest.length(); at += ENTRY_SLOTS) {
      if (Objects.equals(key, latest.get(at))
          && Objects.equals(before, latest.get(at - ENTRY_SLOTS))) {
        return true;
      }
    }
    return false;
  }
}
