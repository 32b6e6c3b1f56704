package io.oneheap.node.threads;

import io.oneheap.node.link.Memberships;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import io.oneheap.node.strand.Viewpoint;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Passes what a thread has written or seen to the threads that Java orders after it by something
 * unshared, such as a monitor, a volatile field or a key of a concurrent map. A <i>place</i> is the
 * hash of that thing, so a thread may hear more than it was told. Thread-safe, with no lock.
 */
public final class Signals {
  private static final int BUCKETS = 1 << 12;
  private static final int STAMPS = 1 << 16;

  /** Stands for all of a bucket's places, once one section has been at two of them. */
  private static final long ANY_PLACE = Long.MAX_VALUE;

  private record Visit(long place, WeakReference<Teller> teller, @Nullable Visit next) {
    @Nullable Teller ifOpen() {
      Teller found = teller.get();
      return found == null || found.strand() == null ? null : found;
    }

    boolean isAt(int wanted) {
      return place == wanted || place == ANY_PLACE;
    }
  }

  private final class Section extends Teller {
    /** Where in {@link #stamps} its writes are due. Only its own thread uses this. */
    private final IntSet entries = new IntOpenHashSet(0);

    Section(Strand strand) {
      super(strand);
    }

    @Override
    protected void ending(long stamp) {
      entries.forEach(entry -> raise(entry, stamp));
      open.decrementAndGet();
    }
  }

  private final AtomicReferenceArray<@Nullable Visit> visits = new AtomicReferenceArray<>(BUCKETS);

  /** For the entries of concurrent collections, the highest stamp that their writers had seen. */
  private final AtomicLongArray stamps = new AtomicLongArray(STAMPS);

  private final AtomicInteger open = new AtomicInteger();
  private final ThreadLocal<Strand> current;
  private final Memberships memberships;

  Signals(ThreadLocal<Strand> current, Memberships memberships) {
    this.current = current;
    this.memberships = memberships;
  }

  /** Returns whether nobody has unsaved writes to tell of. */
  public boolean isQuiet() {
    return open.get() == 0;
  }

  /**
   * Returns whether the current thread has any to tell of, or may write some before it is heard.
   */
  public boolean mayTell() {
    Strand strand = current.get();
    return strand.holdsWriteLock() || !strand.heard.isEmpty() || strand.isTask();
  }

  /** Precedes a write that others synchronize with. */
  public void tell(int place) {
    Strand strand = current.get();
    tell(strand, place, strand.hasDrafts());
  }

  /** Precedes taking a monitor, since nothing can go ahead of leaving one. See {@link #leave}. */
  public void enter(int place) {
    Strand strand = current.get();
    tell(strand, place, strand.holdsWriteLock());
  }

  /** Follows leaving a monitor, and takes back {@link #enter} if there was nothing to tell. */
  public void leave(int place) {
    Strand strand = current.get();
    Teller own = strand.drafts.teller;
    if (own != null && !strand.hasDrafts()) {
      visits.updateAndGet(bucketOf(place), first -> without(first, own, place));
    }
  }

  /** Follows a read that synchronizes with such writes. */
  public void hear(int place) {
    if (!isQuiet() && visits.get(bucketOf(place)) != null) {
      hear(current.get(), place);
    }
  }

  void hear(Strand strand, int place) {
    Collection<Teller> heard = null;
    for (Visit visit = visits.get(bucketOf(place)); visit != null; visit = visit.next) {
      Teller teller = visit.isAt(place) ? visit.ifOpen() : null;
      if (teller != null && isNews(teller, strand)) {
        heard = heard == null ? strand.heard.all() : heard;
        heard.add(teller);
      }
    }
  }

  private static boolean isNews(Teller teller, Strand strand) {
    Strand writer = teller.strand();
    return writer != strand
        && !strand.viewpoint().servesCalls()
        && !strand.parents.any(parent -> parent == writer);
  }

  /** Does {@link #tell} for an entry of a collection, whose readers open no moment unasked. */
  public void tellEntry(int place) {
    Strand strand = current.get();
    Viewpoint view = strand.viewpoint();
    tell(strand, place, strand.hasDrafts());
    if (strand.hasDrafts() && strand.drafts.teller instanceof Section own) {
      own.entries.add(entryOf(place));
    }
    long latest = memberships.count() == 1 ? memberships.stamps.highest() : view.floor();
    raise(entryOf(place), view.isOpen() ? view.stamp : latest);
  }

  /** Starts a new moment if the current thread's lacks what the entry's writer had seen. */
  public void catchUpWithEntry(int place) {
    Viewpoint view = current.get().viewpoint();
    if (view.isOpen()) {
      // On one stripe, a moment shows all that had come by its first read.
      long shown = memberships.count() == 1 && !view.isPinned ? view.shown.lowest() : view.stamp;
      if (stamps.get(entryOf(place)) > shown) {
        view.renew();
        view.freshness.paused();
      }
    }
  }

  /** Passes on what the strand has heard, and the writes of its parents. Its own if {@code own}. */
  void tell(Strand strand, int place, boolean own) {
    if (strand.viewpoint().servesCalls()) {
      return;
    } else if (own) {
      note(tellerOf(strand), place);
    }
    if (!strand.heard.isEmpty()) {
      strand.heard.all().forEach(teller -> note(teller, place));
    }
    for (Strand parent : strand.parents.strands()) {
      Teller teller = parent.drafts.teller;
      if (teller != null && parent.hasDrafts()) {
        note(teller, place);
      }
    }
  }

  /** Only the strand's own thread may be the first to ask. */
  Teller tellerOf(Strand strand) {
    Teller teller = strand.drafts.teller;
    if (teller == null) {
      teller = new Section(strand);
      open.incrementAndGet();
      strand.drafts.teller = teller;
    }
    return teller;
  }

  private void note(Teller teller, int place) {
    int bucket = bucketOf(place);
    while (teller.strand() != null) {
      Visit first = visits.get(bucket);
      Visit earlier = first;
      while (earlier != null && !earlier.teller.refersTo(teller)) {
        earlier = earlier.next;
      }
      if (earlier != null && earlier.isAt(place)) {
        return;
      }
      Visit others = without(first, teller, earlier == null ? place : earlier.place);
      Visit visit =
          new Visit(earlier == null ? place : ANY_PLACE, new WeakReference<>(teller), others);
      if (visits.compareAndSet(bucket, first, visit)) {
        return;
      }
    }
  }

  /** Leaves out one visit, and those of the sections that are over. */
  private static @Nullable Visit without(@Nullable Visit first, Teller teller, long place) {
    Visit rest = null;
    for (Visit visit = first; visit != null; visit = visit.next) {
      Teller visitor = visit.ifOpen();
      if (visitor != null && (visitor != teller || visit.place != place)) {
        rest = new Visit(visit.place, visit.teller, rest);
      }
    }
    return rest;
  }

  private void raise(int entry, long stamp) {
    if (stamp > stamps.get(entry)) {
      stamps.accumulateAndGet(entry, stamp, Math::max);
    }
  }

  private static int bucketOf(int place) {
    return HashCommon.mix(place) & (BUCKETS - 1);
  }

  private static int entryOf(int place) {
    return HashCommon.mix(place) & (STAMPS - 1);
  }
}
