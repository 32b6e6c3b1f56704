package io.oneheap.stripe.moments;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Want;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.EntryChanges;
import io.oneheap.store.past.Rewind;
import io.oneheap.stripe.commit.BackClock;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.copies.CopyTracker;
import io.oneheap.stripe.copies.NodeCopies;
import io.oneheap.stripe.copies.PartWaits;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads as of an earlier stamp, from an open snapshot's versions or the store's past. Every
 * server has that past, so the next active can answer for the same moments. It is the back's, and
 * the clock must have seen each stamp.
 *
 * <p>A request does little work in its own turn. What needs more joins the {@link LongReads}.
 */
public final class PastReader {
  /** About a millisecond's worth of old versions. */
  private static final int SWEPT_IN_PASS = 1 << 10;

  private record Scan(
      NodeCopies node,
      long moment,
      long stamp,
      long request,
      long map,
      long afterBucket,
      int limit) {}

  private final SavedState saved;
  private final BackClock clock;
  private final ObjectStore store;
  private final CopyTracker copies;
  private final PartWaits waits;
  private final OpenSnapshots snapshots;
  private final RecentWalks walks;
  private final LongReads longReads;
  private final Rewinds rewinds;

  private final LongPredicate isAboutToGo;
  private long oldestAsked = Long.MAX_VALUE;
  private long oldestPaused = Long.MAX_VALUE;

  public PastReader(
      SavedState saved,
      BackClock clock,
      CopyTracker copies,
      PartWaits waits,
      OpenSnapshots snapshots,
      Pipeline pipeline,
      LongPredicate isAboutToGo) {
    this.longReads = new LongReads(pipeline);
    this.rewinds = new Rewinds(saved.store().past(), longReads);
    this.walks = new RecentWalks(saved, snapshots.maxBytes / 4);
    this.isAboutToGo = isAboutToGo;

    this.waits = waits;
    this.snapshots = snapshots;
    this.saved = saved;
    this.clock = clock;
    this.store = saved.store();
    this.copies = copies;
  }

  /**
   * Tells the node if a moment is too old to show these objects or, with none, a scan.
   *
   * @param due a stamp at or above all that the moment must show
   */
  public void requireRecent(NodeStream stream, long moment, long stamp, long due, long[] ids) {
    Allowance work = new Allowance(LongReads.SLICE_BYTES);
    if (stamp < due
        && (ids.length == 0
            || Arrays.stream(ids).anyMatch(id -> mayHaveChanged(id, stamp, due, work)))) {
      stream.outbox.now().momentLost(moment);
    }
  }

  /** The moment is too old already, so it is not worth more than one slice to show otherwise. */
  private boolean mayHaveChanged(long id, long after, long through, Allowance work) {
    if (isAsNow(id, after)) {
      return false;
    }
    Rewind rewind = store.past().rewindStamp(id);
    if (!isKept(through) || !rewind.backTo(through, work)) {
      return true;
    } else if (rewind.stampAt(through) != 0) {
      return rewind.stampAt(through) > after;
    } else if (snapshots.has(after)) {
      return snapshots.kept.read(id, after).stamp() != 0;
    }
    return !isKept(after) || !rewind.backTo(after, work) || rewind.stampAt(after) != 0;
  }

  /** Does a slice of the long reads, before the streams' backlogs have their turn. */
  public void endPass(Runnable backlogs) {
    snapshots.sweep(SWEPT_IN_PASS);
    longReads.runSlice();
    backlogs.run();
    longReads.askForPass();
  }

  public void forget(NodeStream closed) {
    snapshots.closeAll(closed);
    rewinds.forget(closed);
  }

  public void openSnapshot(NodeStream stream, long moment) {
    snapshots.open(stream, moment, clock.through());
    stream.afterThrough().momentOpened(moment);
  }

  public void fetchAt(NodeStream stream, long moment, long stamp, long[] ids) {
    NodeCopies node = copies.of(stream);

    if (ids.length == 0) {
      oldestPaused = Math.min(oldestPaused, stamp);
    }
    for (long id : ids) {
      stream.submitAt(stamp, () -> answer(node, moment, stamp, id));
    }
  }

  public void scanAt(
      NodeStream stream,
      long moment,
      long stamp,
      long request,
      long map,
      long afterBucket,
      int limit) {
    NodeCopies node = copies.of(stream);

    Scan scan = new Scan(node, moment, stamp, request, map, afterBucket, limit);
    Runnable answer = () -> page(scan, LongReads.TURN_BYTES);
    stream.submitAt(stamp, () -> waits.afterChangesTo(map, stamp, stream, answer));
  }

  private void answer(NodeCopies node, long moment, long stamp, long id) {
    if (!copies.isSettled(id)) {
      copies.whenSettled(id, node.stream, () -> answer(node, moment, stamp, id));
      return;
    }
    store.marking().keep(id);
    if (store.isGone(id)) {
      copies.answer(node, new Want(id, 0)); // No later moment will have it either.
    }
    if (isAsNow(id, stamp)) {
      send(node, moment, id, () -> store.read(id));
    } else if (snapshots.has(stamp)) {
      send(node, moment, id, () -> ifUsable(snapshots.kept.read(id, stamp)));
    } else if (!isKept(stamp)) {
      send(node, moment, id, () -> null);
    } else {
      StoredVersion version = rewindInTurn(id, stamp);
      if (version == null) {
        rewinds.add(id, new LongFetch(node, moment, stamp, id));
      } else {
        send(node, moment, id, () -> ifUsable(version));
      }
    }
  }

  /** The version is asked for last, since the store reads neighbours into the same buffer. */
  private void send(
      NodeCopies node, long moment, long id, Supplier<@Nullable StoredVersion> reading) {
    copies.sendNeighbours(node, id); // The node can use those that have not changed since.
    StoredVersion version = reading.get();
    if (version == null) {
      node.stream.outbox.now().momentLost(moment);
    } else {
      node.stream
          .outbox
          .now()
          .pastCopy(moment, id, version.stamp(), version.type(), version.hash(), version.body());
      node.stream.outbox.sendIfLarge(version.body());
    }
  }

  private void page(Scan scan, long workBytes) {
    Allowance work = new Allowance(workBytes);
    if (isKept(scan.stamp)) {
      EntryChanges changes = walks.changesSince(scan.map, scan.stamp, work);
      if (changes == null) {
        pageOnceCaughtUp(scan);
      } else {
        long[] shrunk = changes.shrunkBuckets(scan.afterBucket, scan.limit + 1);
        sendPage(scan, store.entries(scan.map) - changes.gained(), Arrays.stream(shrunk));
      }
    } else if (!snapshots.has(scan.stamp)) {
      scan.node.stream.outbox.now().momentLost(scan.moment);
    } else if (scan.limit > 0) {
      pageOfSnapshot(scan, 0); // Counting reads many buckets, and a walk does not need it.
    } else {
      OldSize size = new OldSize(saved, snapshots.kept, scan.map, scan.stamp);
      long entries = size.count(work);
      if (entries < 0) {
        pageOnceCounted(scan, size);
      } else {
        pageOfSnapshot(scan, entries);
      }
    }
  }

  /** The page may then wait for room, so it gets a whole slice for the changes of that time. */
  private void pageOnceCaughtUp(Scan scan) {
    answerAfter(
        scan.node.stream,
        work -> !isKept(scan.stamp) || walks.changesSince(scan.map, scan.stamp, work) != null,
        () -> page(scan, LongReads.SLICE_BYTES));
  }

  private void pageOnceCounted(Scan scan, OldSize size) {
    long[] entries = {-1};
    long handovers = saved.partitions().handovers();
    answerAfter(
        scan.node.stream,
        work -> {
          entries[0] = snapshots.has(scan.stamp) ? size.count(work) : -1;
          return entries[0] >= 0 || !snapshots.has(scan.stamp);
        },
        () -> {
          if (entries[0] >= 0 && handovers == saved.partitions().handovers()) {
            pageOfSnapshot(scan, entries[0]);
          } else {
            page(scan, LongReads.TURN_BYTES);
          }
        });
  }

  private void answerAfter(NodeStream stream, LongReads.Read read, Runnable answer) {
    Runnable submit = stream.setAside(answer);
    longReads.add(
        work -> {
          if (!stream.isClosed() && !read.advance(work)) {
            return false;
          }
          work.spend(LongReads.TURN_BYTES);
          submit.run();
          return true;
        });
  }

  private void pageOfSnapshot(Scan scan, long entries) {
    sendPage(scan, entries, snapshots.kept.changedBuckets(scan.map, scan.afterBucket));
  }

  /** A bucket on the page may have had no entry of the map then; the node reads each to see. */
  private void sendPage(Scan scan, long entries, LongStream formerBuckets) {
    int most = scan.limit + 1;
    LongSortedSet candidates = new LongRBTreeSet(store.buckets(scan.map, scan.afterBucket, most));
    formerBuckets.limit(most).forEach(candidates::add);
    long[] buckets =
        candidates.longStream().filter(id -> id > scan.afterBucket).limit(most).toArray();
    copies.pages.page(scan.node, scan.request, entries, buckets, scan.limit);
  }

  /** Returns null if that would take more than a request's own turn. */
  private @Nullable StoredVersion rewindInTurn(long id, long stamp) {
    store.past().noteReadAt(stamp);
    if (store.bodyBytes(id) >= LongReads.TURN_BYTES) {
      return null;
    }
    Allowance work = new Allowance(LongReads.TURN_BYTES);
    Rewind rewind = store.past().rewind(id);
    return rewind.backTo(stamp, work) ? rewind.version(stamp, work) : null;
  }

  private boolean isAsNow(long id, long stamp) {
    long current = store.stamp(id);
    return stamp >= saved.lastStamp() || (current == 0 ? !Ids.isBucket(id) : current <= stamp);
  }

  /** Returns null if the version refers to garbage that is gone or about to go. */
  private @Nullable StoredVersion ifUsable(StoredVersion version) {
    LongList references = new LongArrayList();
    Body.skip(version.body().duplicate(), references::add);
    if (references.longStream().anyMatch(isAboutToGo)) {
      return null;
    }
    for (long reference : references.toLongArray()) {
      store.marking().keep(reference); // The node may have made its report already.
      if (store.isGone(reference)) {
        return null;
      }
    }
    return version;
  }

  /**
   * Returns the oldest stamp of an open snapshot, or of a moment that was read since the last call.
   */
  public long takeOldestInUse() {
    long oldest = Math.min(oldestAsked, snapshots.oldestStamp());
    oldestAsked = Long.MAX_VALUE;
    return oldest;
  }

  /** Returns the oldest stamp of a moment that a node has said is open, since the last call. */
  public long takeOldestPaused() {
    long oldest = oldestPaused;
    oldestPaused = Long.MAX_VALUE;
    return oldest;
  }

  private boolean isKept(long stamp) {
    oldestAsked = Math.min(oldestAsked, stamp);
    return stamp >= saved.lastStamp()
        || (stamp >= saved.firstMoment() && store.past().reachesBackTo(stamp));
  }

  private final class LongFetch implements Rewinds.Reader {
    private final NodeCopies node;
    private final long moment;
    private final long stamp;
    private final long id;

    /** After a move the object may be gone from here. */
    private final long handovers = saved.partitions().handovers();

    LongFetch(NodeCopies node, long moment, long stamp, long id) {
      this.node = node;
      this.moment = moment;
      this.stamp = stamp;
      this.id = id;
    }

    @Override
    public NodeStream stream() {
      return node.stream;
    }

    @Override
    public long stamp() {
      return stamp;
    }

    @Override
    public boolean mayGoOn() {
      store.past().noteReadAt(stamp);
      return !hasMoved() && !isAsNow(id, stamp) && isKept(stamp) && copies.hasRoomFor(id);
    }

    @Override
    public void answer(StoredVersion version) {
      if (hasMoved()) {
        askAgain();
      } else {
        send(node, moment, id, () -> ifUsable(version));
      }
    }

    @Override
    public void askAgain() {
      PastReader.this.answer(node, moment, stamp, id);
    }

    private boolean hasMoved() {
      return handovers != saved.partitions().handovers();
    }
  }
}
