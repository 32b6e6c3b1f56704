package io.oneheap.node.section;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.protocol.Release;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the stripes of the oldest moment that is still open, so that a move waits for it. They
 * cannot know of one that reads nothing for a while.
 */
public final class PausedMoments {
  private static final long PERIOD_NANOS = 500_000_000;

  /** A strand's entry. It is listed from when a moment opens until a while after the last. */
  final class Entry extends WeakReference<ReadView> {
    private volatile boolean isFresh;

    private Entry(ReadView view) {
      super(view);
    }

    /** The strand's thread calls this, with no mutex. */
    void opened() {
      if (!isFresh) {
        isFresh = true;
        entries.add(this);
      }
    }

    private void fade() {
      if (isFresh) {
        isFresh = false;
      } else if (entries.remove(this) && isFresh) {
        entries.add(this); // A moment has opened just now.
      }
    }
  }

  private final Set<Entry> entries = ConcurrentHashMap.newKeySet();
  private final Memberships memberships;
  private final long maxAgeNanos;
  private long toldAtNanos;

  public PausedMoments(Memberships memberships, long maxAgeNanos) {
    this.memberships = memberships;
    this.maxAgeNanos = maxAgeNanos;
    toldAtNanos = memberships.nowNanos();
  }

  public void watch(ReadView view) {
    view.entry = new Entry(view);
  }

  public void tick(long nowNanos) {
    if (nowNanos - toldAtNanos < PERIOD_NANOS) {
      return;
    }
    toldAtNanos = nowNanos;
    long oldest = oldestStamp(nowNanos);
    for (Membership each : memberships.all()) {
      if (oldest != Long.MAX_VALUE && each.isInTouch() && each.level() >= Release.SECOND_LEVEL) {
        each.link.send(stripe -> stripe.fetchAt(0, oldest, new long[0]));
      }
    }
  }

  /** Has the next read in each open moment check its stripe. */
  public void doubtStripes() {
    for (Entry entry : entries) {
      ReadView view = entry.get();
      if (view != null) {
        view.noted.doubtStripes();
      }
    }
  }

  /** It races with the views' threads, but only those that have stood still for a while matter. */
  private long oldestStamp(long nowNanos) {
    long oldest = Long.MAX_VALUE;
    for (Entry entry : entries) {
      ReadView view = entry.get();
      if (view == null || !view.isOpen()) {
        entry.fade();
        continue;
      }
      long stamp = view.stamp;
      long age = nowNanos - view.openedNanos;
      boolean isUnknown = stamp != ReadView.NOT_OPEN && !view.inSnapshot;
      if (isUnknown && age > PERIOD_NANOS && age < maxAgeNanos) {
        oldest = Math.min(oldest, stamp);
      }
    }
    return oldest;
  }
}
