package io.oneheap.node.api;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.ReceivedSignals.Signal;
import io.oneheap.node.section.SignalledWrites;
import io.oneheap.node.section.Strand;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Passes what a thread has written or seen to the threads that Java orders after it by something
 * unshared, such as a monitor, a volatile field or a key of a concurrent map. A <i>place</i> is the
 * hash of that thing, so a thread may hear more than it was told. Thread-safe, with no lock.
 *
 * <p>A signal shows no draft. It only decides how a read waits: see {@code DraftWaits}.
 */
public final class Signals {
  private static final int BUCKETS = 1 << 12;
  private static final int STAMPS = 1 << 16;

  /** Stands for all of a bucket's places, once one section has been at two of them. */
  private static final long ANY_PLACE = Long.MAX_VALUE;

  private static final long NO_PLACE = Long.MIN_VALUE;

  private record Visit(
      long place, boolean wakes, WeakReference<SignalledWrites> writes, @Nullable Visit next) {
    @Nullable SignalledWrites ifOpen() {
      SignalledWrites found = writes.get();
      return found == null || found.writer() == null ? null : found;
    }

    boolean isAt(int wanted) {
      return place == wanted || place == ANY_PLACE;
    }
  }

  private final class Sent extends SignalledWrites {
    /** Where in {@link #stamps} its writes are due. Only its own thread uses this. */
    private final IntSet entries = new IntOpenHashSet(0);

    /** The place of the monitor that its thread is about to enter. Only that thread uses this. */
    private long entering = NO_PLACE;

    Sent(Strand strand) {
      super(strand);
      open.incrementAndGet();
    }

    @Override
    protected SignalledWrites next(Strand strand) {
      return new Sent(strand);
    }

    @Override
    protected void end() {
      entries.forEach(entry -> raise(entry, stamp()));
      super.end();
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
    return strand.holds.count() > 0 || !strand.signals.isEmpty() || strand.isTask();
  }

  /** Precedes a write that others synchronize with. See {@link Signal#wakes}. */
  public void tell(int place, boolean wakes) {
    Strand strand = current.get();
    if (!wakes) {
      strand.noteLocalEffect();
    }
    tell(strand, place, wakes, strand.hasDrafts());
  }

  /**
   * Precedes a signal by which the program may wake a worker, whose saves would outlast a failure.
   */
  public void setOffWork() {
    current.get().noteWorkSetOff();
  }

  /** Precedes notifying a monitor or a condition, whose waiter also sees the writes that follow. */
  public void notifyAt(int place) {
    Strand strand = current.get();
    tell(strand, place, true, strand.holdsWriteLock());
  }

  /**
   * Goes with taking a monitor, since nothing can go ahead of leaving one. If the thread does not
   * hold it yet, the signal waits for {@link #entered}: the present holder has been told nothing.
   */
  public void enter(int place, boolean isHeld) {
    Strand strand = current.get();
    strand.noteLocalEffect();
    tell(strand, place, false, isHeld && strand.holdsWriteLock());
    if (!isHeld && strand.holdsWriteLock() && !strand.readView().servesCalls()) {
      ((Sent) writesOf(strand)).entering = place;
    }
  }

  /** Follows taking any unshared monitor. */
  public void entered(int place) {
    Strand strand = current.get();
    hear(strand, place);
    if (strand.drafts.signalled instanceof Sent own && own.entering == place) {
      own.entering = NO_PLACE;
      tell(strand, place, false, true);
    }
  }

  /** Follows leaving a monitor, and takes back {@link #enter} if there was nothing to tell. */
  public void leave(int place) {
    Strand strand = current.get();
    SignalledWrites own = strand.drafts.signalled;
    if (own != null && !strand.hasDrafts()) {
      visits.updateAndGet(bucketOf(place), first -> without(first, own, place));
    }
  }

  /** Follows a read that synchronizes with such writes. Returns whether any signal was new. */
  public boolean hear(int place) {
    return !isQuiet() && visits.get(bucketOf(place)) != null && hear(current.get(), place);
  }

  boolean hear(Strand strand, int place) {
    boolean anyNew = false;
    for (Visit visit = visits.get(bucketOf(place)); visit != null; visit = visit.next) {
      SignalledWrites writes = visit.isAt(place) ? visit.ifOpen() : null;
      if (writes != null && isNews(writes.writer(), strand)) {
        anyNew |= strand.signals.add(writes, visit.wakes);
      }
    }
    if (anyNew) {
      strand.signals.removeShown();
    }
    return anyNew;
  }

  /** A snapshot reads the heap as it was before any signal that its body receives. */
  private static boolean isNews(@Nullable Strand writer, Strand strand) {
    return (writer == null || writer.thread != Thread.currentThread())
        && !strand.readView().servesCalls()
        && !strand.isInSnapshot()
        && !strand.parents.any(parent -> parent == writer);
  }

  /** Does {@link #tell} for an entry of a collection, whose readers open no moment unasked. */
  public void tellEntry(int place, boolean wakes) {
    Strand strand = current.get();
    ReadView view = strand.readView();
    strand.noteLocalEffect();
    tell(strand, place, wakes, strand.hasDrafts());
    if (strand.hasDrafts() && strand.drafts.signalled instanceof Sent own) {
      own.entries.add(entryOf(place));
    }
    long latest = !memberships.isStriped() ? memberships.stamps.highest() : view.floor();
    raise(entryOf(place), view.isOpen() ? view.stamp : latest);
  }

  /** Does {@link #hear}, and starts a new moment if this one lacks what the writer had seen. */
  public void hearEntry(int place) {
    Strand strand = current.get();
    ReadView view = strand.readView();
    boolean anyNew = hear(place);
    if (view.isOpen()) {
      // On one stripe, a moment shows all that had come by its first read.
      long shown = !memberships.isStriped() && !view.isPinned ? view.shown.lowest() : view.stamp;
      if (stamps.get(entryOf(place)) > shown || anyNew) {
        view.renew();
      }
    }
  }

  /** Passes on what the strand has heard, and the writes of its parents. Its own if {@code own}. */
  void tell(Strand strand, int place, boolean wakes, boolean own) {
    strand.expose();
    if (strand.readView().servesCalls()) {
      return;
    } else if (own) {
      writesOf(strand).signalled();
      note(writesOf(strand), place, wakes);
    }
    for (Signal signal : strand.signals.all()) {
      note(signal.writes(), place, wakes && signal.wakes());
    }
    for (Strand parent : strand.parents.strands()) {
      SignalledWrites writes = parent.drafts.signalled;
      if (writes != null && parent.hasDrafts()) {
        writes.signalled();
        note(writes, place, wakes);
      }
    }
  }

  /** Only the strand's own thread may be the first to ask. */
  SignalledWrites writesOf(Strand strand) {
    SignalledWrites writes = strand.drafts.signalled;
    if (writes == null) {
      writes = new Sent(strand);
      strand.drafts.signalled = writes;
    }
    return writes;
  }

  private void note(SignalledWrites writes, int place, boolean wakes) {
    int bucket = bucketOf(place);
    while (writes.writer() != null) {
      Visit first = visits.get(bucket);
      Visit earlier = first;
      while (earlier != null && !earlier.writes.refersTo(writes)) {
        earlier = earlier.next;
      }
      if (earlier != null && earlier.isAt(place) && (earlier.wakes || !wakes)) {
        return;
      }
      Visit others = without(first, writes, earlier == null ? place : earlier.place);
      Visit visit =
          new Visit(
              earlier == null || earlier.place == place ? place : ANY_PLACE,
              wakes || (earlier != null && earlier.wakes),
              new WeakReference<>(writes),
              others);
      if (visits.compareAndSet(bucket, first, visit)) {
        return;
      }
    }
  }

  /** Leaves out one visit, and those of the sections that are over. */
  private static @Nullable Visit without(
      @Nullable Visit first, SignalledWrites writes, long place) {
    Visit rest = null;
    for (Visit visit = first; visit != null; visit = visit.next) {
      SignalledWrites visitor = visit.ifOpen();
      if (visitor != null && (visitor != writes || visit.place != place)) {
        rest = new Visit(visit.place, visit.wakes, visit.writes, rest);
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
