package io.oneheap.replication.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last moment of each of an archive's chapters, which tell what files are still needed. */
final class Chapters {
  private final NavigableMap<Long, Moment> lastMoments = new TreeMap<>();
  private final NavigableMap<Long, String> damage = new TreeMap<>();

  Chapters(Path directory, Head head) throws IOException {
    try (Archive archive = Archive.open(directory)) {
      for (long chapter = head.firstChapter(); chapter <= head.lastChapter(); chapter++) {
        try {
          lastMoments.put(chapter, archive.readChapter(chapter, moment -> {}));
        } catch (ArchiveException damaged) {
          if (chapter == head.lastChapter()) {
            throw damaged;
          }
          damage.put(chapter, String.valueOf(damaged.getMessage()));
        }
      }
    }
  }

  List<String> damage() {
    return List.copyOf(damage.values());
  }

  Optional<Moment> latest() {
    return Optional.ofNullable(lastMoments.lastEntry()).map(Map.Entry::getValue);
  }

  Stream<Moment> lastMoments() {
    return lastMoments.values().stream();
  }

  /** Returns the number of the chapter that the next moment belongs in. */
  long placeFor(Moment next) {
    Map.Entry<Long, Moment> last = lastMoments.lastEntry();
    if (last == null) {
      return 1;
    }
    return last.getKey() + (last.getValue().snapshotFiles().equals(next.snapshotFiles()) ? 0 : 1);
  }

  void add(Moment next) {
    lastMoments.put(placeFor(next), next);
  }

  void dropBefore(long chapter) {
    lastMoments.headMap(chapter).clear();
  }

  /** Returns whether it is known what a chapter and the later ones need. */
  boolean areKnownFrom(long chapter) {
    return damage.ceilingKey(chapter) == null;
  }

  /** Returns, by id, each stripe's share of the last moment that has it. */
  Map<Long, Moment.Stripe> ends() {
    Map<Long, Moment.Stripe> ends = new HashMap<>();
    stripesFrom(0).forEach(stripe -> ends.put(stripe.id(), stripe));
    return ends;
  }

  /** Returns, by id, the position from which a chapter and the later ones need each stripe. */
  Map<Long, Long> starts(long chapter) {
    Map<Long, Long> starts = new HashMap<>();
    stripesFrom(chapter).forEach(stripe -> starts.putIfAbsent(stripe.id(), stripe.snapshot()));
    return starts;
  }

  private Stream<Moment.Stripe> stripesFrom(long chapter) {
    return lastMoments.tailMap(chapter).values().stream().flatMap(last -> last.stripes().stream());
  }
}
