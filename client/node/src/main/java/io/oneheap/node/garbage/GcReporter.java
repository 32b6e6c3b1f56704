package io.oneheap.node.garbage;

import io.oneheap.node.cache.Cache;
import io.oneheap.node.cache.LocalCollector;
import io.oneheap.node.link.StripeLink;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The node's part in collecting garbage. It reports the ids that it could still use, and then stops
 * caching those that no root reaches.
 *
 * <p>Every reference on a node is a handle, whether it is in a copy, an old version, a draft or a
 * batch. So the table of handles is the whole report. A handle that is made later comes from a copy
 * that the stripe sent later, and the stripe keeps whatever it sends.
 */
public final class GcReporter {
  /** The node's threads wait meanwhile, so it does more only if the stripe is short of room. */
  private static final int HANDLES_PER_TICK = 2048;

  private static final int HURRY = 4;
  private static final int MAX_PLACES_PER_ID = 16;

  /** A larger stale copy is dropped unread. */
  private static final int MAX_SLOTS_SEARCHED = 64;

  private final StripeLink link;
  private final Cache cache;
  private final LocalCollector collector;
  private final Predicate<Handle> letGo;
  private int report;
  private int nextPlace;
  private boolean morePieces;
  private int pieceIds;
  private long gainBytes;
  private int unreachableCount;
  private int lastUnreachableCount;

  /** What the stripe hoped for when the garbage that is still going was larger. */
  private long earlierGainBytes;

  private Cache.@Nullable Pass tidying;

  /** {@code letGo} frees a handle's state, or refuses if it is in use. */
  public GcReporter(
      StripeLink link, Cache cache, LocalCollector collector, Predicate<Handle> letGo) {
    this.link = link;
    this.cache = cache;
    this.collector = collector;
    this.letGo = letGo;
  }

  public void onReport(int idsInPiece, long hopedBytes) {
    if (tidying == null) {
      report++;
      unreachableCount = 0;
    }
    pieceIds = idsInPiece;
    gainBytes = hopedBytes;
    nextPlace = 0;
    sendPiece();
  }

  public void onUnreachable(long[] unreachable) {
    for (long id : unreachable) {
      Handle handle = cache.handles.existing(id);
      if (handle != null) {
        handle.unreachableIn = report;
        unreachableCount++;
      }
    }
    if (morePieces) {
      sendPiece();
    } else {
      tidying = tidying == null ? cache.pass() : tidying;
    }
  }

  public void tick() {
    int steps = gainBytes > 0 ? HURRY * HANDLES_PER_TICK : HANDLES_PER_TICK;
    if (tidying != null && tidying.advance(steps, this::tidy)) {
      tidying = null;
      suggestRun();
    }
  }

  /**
   * Freeing garbage can take several runs of the JVM's collector. While the amount keeps shrinking,
   * the stripe's first estimate of the gain still counts, so that the runs go on to the end.
   */
  private void suggestRun() {
    if (gainBytes > 0 || unreachableCount == 0 || unreachableCount > lastUnreachableCount) {
      earlierGainBytes = gainBytes;
    }
    if (unreachableCount > 0) {
      collector.suggestRun(unreachableCount < lastUnreachableCount ? earlierGainBytes : gainBytes);
    }
    lastUnreachableCount = unreachableCount;
  }

  private void sendPiece() {
    LongArrayList piece = new LongArrayList();
    int end = Math.min(cache.handles.placeCount(), nextPlace + MAX_PLACES_PER_ID * pieceIds);
    while (nextPlace < end && piece.size() < pieceIds) {
      long id = cache.handles.idAt(nextPlace++);
      if (Ids.isMortal(id)) {
        piece.add(id);
      }
    }
    morePieces = nextPlace < cache.handles.placeCount();
    link.sendUpkeep(stripe -> stripe.holds(piece.toLongArray(), morePieces));
  }

  private boolean tidy(Handle handle) {
    return (isUnreachable(handle) || pinsGarbage(handle) || hasAgedOut(handle))
        && letGo.test(handle);
  }

  /** A followed copy of a live object refers only to live ones. A bucket may be a dead map's. */
  private boolean pinsGarbage(Handle handle) {
    Slots copy = handle.shape();
    if (unreachableCount == 0
        || copy == null
        || copy.width() != Body.VALUES
        || (handle.followed && !Ids.isBucket(handle.id()))) {
      return false;
    }
    for (int slot = 0; slot < Math.min(copy.length(), MAX_SLOTS_SEARCHED); slot++) {
      if (isUnreachable(copy.get(slot))) {
        return true;
      }
    }
    return copy.length() > MAX_SLOTS_SEARCHED && !handle.followed;
  }

  private boolean isUnreachable(@Nullable Object value) {
    return value instanceof Composite composite
        ? composite.parts().stream().anyMatch(this::isUnreachable)
        : value instanceof Handle handle && handle.unreachableIn == report;
  }

  /**
   * An absent key is no object, so it never becomes garbage. It goes if a cycle finds it unused.
   */
  private static boolean hasAgedOut(Handle handle) {
    Slots copy = handle.shape();
    if (!Ids.isBucket(handle.id()) || (copy != null && copy.length() > 0)) {
      return false;
    }
    boolean unused = handle.watched;
    handle.watched = true;
    handle.close();
    return unused;
  }
}
