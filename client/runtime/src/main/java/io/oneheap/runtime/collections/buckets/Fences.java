package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The locks that keep a walk of one map from passing a key that is about to be saved. A class of
 * key has one on each stripe. A thread that adds a key reads the one on its bucket's stripe until
 * the key is saved, and a walk writes them all.
 */
final class Fences {
  /** A thread that holds one may be waiting for another, so a walk lets go now and then. */
  private static final Duration TRY = Duration.ofSeconds(1);

  private static final int TRIES = 60;

  private final Node node;
  private final BucketTable table;
  private final Map<KeyPlacement, List<String>> names = new ConcurrentHashMap<>(2);

  Fences(Node node, BucketTable table) {
    this.node = node;
    this.table = table;
  }

  Handle of(KeyPlacement way, int stripe) {
    return table.bucket(namesOf(way).get(stripe));
  }

  private List<String> namesOf(KeyPlacement way) {
    return names.computeIfAbsent(
        way, any -> table.namesByStripe("the fence of " + way.className()));
  }

  /** Tells whether the strand keeps every version from a walk, and so from a new key. */
  boolean isHeld(Strand strand, KeyPlacement way) {
    return strand.holds.count() > 0
        && namesOf(way).stream().anyMatch(name -> strand.holds.on(table.bucket(name)) != null);
  }

  /**
   * Runs a walk once no key with these classes is about to be saved, and lets none be meanwhile.
   */
  void close(List<KeyPlacement> ways, Runnable walk) {
    List<Handle> fences =
        ways.stream().flatMap(way -> namesOf(way).stream()).sorted().map(table::bucket).toList();
    boolean wasInterrupted = false;
    try {
      for (int tries = 0; tries < TRIES; tries++) {
        try {
          if (tryToClose(fences, walk)) {
            return;
          }
        } catch (InterruptedException e) {
          wasInterrupted = true; // A map's calls ignore that.
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
    throw new UnshareableException(
        ("This node must check a shared ConcurrentHashMap's keys of %s, since their class has"
                + " changed. But another thread has been adding one for a minute. Try again.")
            .formatted(ways.get(0).className()));
  }

  private boolean tryToClose(List<Handle> fences, Runnable walk) throws InterruptedException {
    Strand strand = node.newStrand();
    List<Handle> held = new ArrayList<>(fences.size());
    try {
      for (Handle fence : fences) {
        if (!node.acquire(strand, fence, Mode.WRITE, TRY.toNanos())) {
          return false;
        }
        held.add(fence);
      }
      walk.run();
      return true;
    } finally {
      node.releaseAll(strand, held);
    }
  }
}
