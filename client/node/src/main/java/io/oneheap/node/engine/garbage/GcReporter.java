package io.oneheap.node.engine.garbage;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.LocalCollector;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The node's part in collecting garbage. It reports the ids that it could still use, and then stops
 * caching those that no root reaches.
 */
public final class GcReporter {
  /** The node's threads wait meanwhile, so it does more only if the stripe is short of room. */
  private static final int HANDLES_PER_TICK = 2048;

  private static final int HURRY = 4;

  /** A larger stale copy is dropped unread. */
  private static final int MAX_SLOTS_SEARCHED = 64;

  private final Reports reports;
  private final Cache cache;
  private final LocalCollector collector;
  private final Predicate<Handle> letGo;
  private long gainBytes;
  private int unreachableCount;
  private int lastUnreachableCount;

  /** What the stripe hoped for when the garbage that is still going was larger. */
  private long earlierGainBytes;

  /** Whether an object with local state has been unreachable. Most programs have none. */
  private boolean meetsLocalState;

  private Cache.@Nullable Pass tidying;

  /** {@code letGo} frees a handle's state, or refuses if it is in use. */
  public GcReporter(
      Memberships memberships, Cache cache, LocalCollector collector, Predicate<Handle> letGo) {
    this.reports = new Reports(memberships, cache.handles);
    this.cache = cache;
    this.collector = collector;
    this.letGo = letGo;
  }

  public void onReport(Membership asker, long cycle, int pieceIds, long hopedBytes) {
    if (hopedBytes == Long.MAX_VALUE) { // The stripe asks so in each cycle that a purge awaits.
      asker.timeline.retireOutdated();
    }
    boolean isFirst = reports.start(asker, cycle, pieceIds);
    if (isFirst && tidying == null) {
      cache.report++;
      unreachableCount = 0;
    }
    gainBytes = isFirst ? hopedBytes : Math.max(gainBytes, hopedBytes);
  }

  public void onCheckIn(Membership stripe) {
    reports.onCheckIn(stripe);
  }

  public void onUnreachable(Membership asker, long[] unreachable) {
    for (long id : unreachable) {
      Handle handle = cache.handles.existing(id);
      // A stripe lacks a new object until that is saved, which does not make it garbage.
      if (handle != null && handle.carrier == null && handle.savedIn != cache.report) {
        handle.unreachableIn = cache.report;
        meetsLocalState |= handle.hasLocalState;
        unreachableCount++;
      } else if (handle == null && !cache.handles.pieces.isEmpty()) {
        unreachableCount++; // A piece of an old version may await the JVM's collector.
      }
    }
    if (reports.onAnswer(asker) && tidying == null) {
      tidying = cache.pass();
    }
  }

  public void tick() {
    reports.resumeWaiting();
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

  private boolean tidy(Handle handle) {
    Slots copy = meetsLocalState && isUnreachable(handle) ? handle.shape() : null;
    if (copy != null && copy.width() == Body.VALUES) {
      handle.unlinkedReferences = copy.keeperOfReferences();
    }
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
        : value instanceof Handle handle && handle.unreachableIn == cache.report;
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
    return unused;
  }
}
