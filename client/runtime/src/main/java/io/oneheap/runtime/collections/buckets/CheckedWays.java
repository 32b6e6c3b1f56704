package io.oneheap.runtime.collections.buckets;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.Mode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain KeyPlacement ways} that are known to find every key of their class in one map.
 * They are kept in its {@link MapHeader}, so one walk of the map serves all nodes.
 */
final class CheckedWays {
  /** A full store takes no new key either, so a walk that it would not record holds for a while. */
  private static final long UNSAVED_NANOS = Duration.ofMinutes(1).toNanos();

  private record Unsaved(List<KeyPlacement> ways, long atNanos) {}

  private final MapHeader header;
  private volatile @Nullable Unsaved unsaved;

  CheckedWays(MapHeader header) {
    this.header = header;
  }

  /** Tells whether the map may have keys that were placed in a way that the type table lacks. */
  boolean isOlderThanWays() {
    return header.peek(MapHeader.HAS_LISTED_WAYS) == null;
  }

  boolean include(List<KeyPlacement> ways) {
    Unsaved last = unsaved;
    return (last != null
            && last.ways.containsAll(ways)
            && System.nanoTime() - last.atNanos < UNSAVED_NANOS)
        || header.locked(Mode.READ, () -> labels().containsAll(labelsOf(ways)));
  }

  /**
   * Adds some ways, in the place of their classes' others.
   *
   * @param walk throws unless this node finds every key, and returns the ways that it has used
   */
  void add(List<KeyPlacement> ways, Supplier<Set<KeyPlacement>> walk) {
    try {
      header.locked(
          Mode.WRITE,
          () -> {
            List<String> labels = labels();
            if (!labels.containsAll(labelsOf(ways))) {
              Set<KeyPlacement> used = walk.get();
              for (KeyPlacement way : ways) {
                if (!labels.contains(way.label())) {
                  labels.removeIf(
                      other ->
                          way.isOfSameClass(other)
                              && !(used.contains(way) && way.mayAgreeWith(other)));
                  labels.add(way.label());
                }
              }
              save(labels);
            }
            return true;
          });
    } catch (BatchRefusedException full) {
      unsaved = new Unsaved(ways, System.nanoTime()); // It must still be read and emptied.
    }
  }

  /** Precedes the addition of a key in a way that has not been checked. */
  void removeOthersThan(KeyPlacement way) {
    if (header.locked(Mode.READ, () -> labels().stream().anyMatch(way::isOfSameClass))) {
      header.locked(
          Mode.WRITE,
          () -> {
            save(labels().stream().filter(label -> !way.isOfSameClass(label)).toList());
            return true;
          });
    }
  }

  private static List<String> labelsOf(List<KeyPlacement> ways) {
    return ways.stream().map(KeyPlacement::label).toList();
  }

  private List<String> labels() {
    String text = (String) header.get(MapHeader.CHECKED_WAYS);
    return new ArrayList<>(text == null ? List.of() : text.lines().toList());
  }

  private void save(List<String> labels) {
    header.set(MapHeader.CHECKED_WAYS, String.join("\n", labels));
  }
}
