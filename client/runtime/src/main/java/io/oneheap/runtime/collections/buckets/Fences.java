package io.oneheap.runtime.collections.buckets;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The locks that keep a walk of one map from passing a key that is about to be saved. A class of
 * key has one on each stripe. A thread that adds a key reads the one on its bucket's stripe until
 * the key is saved, and a walk writes them all. That includes those of the stripes that may be
 * added while it runs.
 */
final class Fences {
  /** A thread that holds one may be waiting for another, so a walk lets go now and then. */
  private static final int TRY_SECONDS = 1;

  private static final int TRIES = 60;

  private final Node node;
  private final BucketTable table;

  Fences(Node node, BucketTable table) {
    this.node = node;
    this.table = table;
  }

  Handle of(KeyPlacement way, int stripe) {
    return table.bucketOn(stripe, "the fence of " + way.className());
  }

  private Stream<Handle> firstOf(KeyPlacement way, int stripes) {
    return IntStream.range(0, stripes).mapToObj(stripe -> of(way, stripe));
  }

  /** Tells whether the strand keeps every version from a walk, and so from a new key. */
  boolean isHeld(Strand strand, KeyPlacement way) {
    return strand.locks().any()
        && firstOf(way, node.stripes()).anyMatch(fence -> strand.locks().include(fence));
  }

  /**
   * Runs a walk once no key with these classes is about to be saved, and lets none be meanwhile.
   */
  void close(List<KeyPlacement> ways, Runnable walk) {
    List<Handle> fences =
        ways.stream()
            .flatMap(way -> firstOf(way, Topology.MAX_STRIPES))
            .sorted(Comparator.comparingLong(Handle::id))
            .toList();
    for (int tries = 0; tries < TRIES; tries++) {
      if (tryToClose(fences, walk)) {
        return;
      }
    }
    throw new UnshareableException(
        ("This node must check a shared ConcurrentHashMap's keys of %s, since their class has"
                + " changed. But another thread has been adding one for a minute. Try again.")
            .formatted(ways.get(0).className()));
  }

  private boolean tryToClose(List<Handle> fences, Runnable walk) {
    Strand strand = node.newStrand();
    List<Handle> held = new ArrayList<>(fences.size());
    fences.forEach(fence -> node.request(fence, Mode.WRITE));
    try {
      for (Handle fence : fences) {
        if (!node.lookUps.acquireUnlessKept(strand, fence, Mode.WRITE, TRY_SECONDS)) {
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
