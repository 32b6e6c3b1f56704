package io.oneheap.node.engine.conflicts;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Change;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.ReadList;
import io.oneheap.node.section.ServedWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.CallersReads;
import io.oneheap.protocol.CallersReads.Read;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.protocol.Shipment;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the writes of a shipped or delegated call against what its caller has read. The caller's
 * node turns those reads into stamps, and the holder has the changes since then judged with its
 * run.
 */
public final class CallCheck {
  private final Memberships memberships;
  private final Cache cache;
  private final Copies copies;
  private final RecentChanges recent;

  public CallCheck(Memberships memberships, Cache cache, Copies copies, RecentChanges recent) {
    this.memberships = memberships;
    this.cache = cache;
    this.copies = copies;
    this.recent = recent;
  }

  /** Returns what a strand that is about to make a call has read. */
  public CallersReads readsOf(Strand strand) {
    if (strand.holds.count() == 0) {
      return CallersReads.NONE;
    }
    CallersReads everything = new CallersReads(List.of(), strand.reads.startStamp());
    if (strand.reads.own.size() + strand.reads.shippedReads.all().size() > CallersReads.MAX_LISTED
        || strand.holds.count() > Shipment.MAX_IDS) {
      return everything;
    }
    LongSet ids = new LongLinkedOpenHashSet();
    strand.reads.addTo(ids);
    List<Read> reads = new ArrayList<>(ids.size());
    for (long id : ids) {
      Handle handle = cache.peek(id);
      if (!Ids.isBucket(id) && (handle == null || handle.creation == Creation.SAVED)) {
        ReadList.Read read = Objects.requireNonNull(strand.reads.own.first(id));
        long stamp = stampOf(strand, read, id);
        List<Long> locks = excusing(strand, id, stamp, hold -> hold.takenAt > read.seen().time());
        if (handle == null || !handle.hasGoodCopy() || handle.stamp > stamp) {
          stamp = listEarlierHolders(strand, id, stamp, locks, reads);
        }
        list(strand, id, stamp, locks, reads);
      }
    }
    strand
        .reads
        .shippedReads
        .all()
        .forEach(
            (id, read) -> {
              List<Long> locks =
                  excusing(strand, id, read.stamp(), hold -> !read.held().contains(hold));
              if (read.answered() > read.stamp()) {
                list(
                    strand,
                    id,
                    read.stamp(),
                    Stream.concat(locks.stream(), Stream.of(read.lock())).toList(),
                    reads);
              }
              list(strand, id, read.answered() - (read.overtaken() == 0 ? 0 : 1), locks, reads);
            });
    boolean fits = reads.size() <= CallersReads.MAX_LISTED;
    for (Read read : reads) {
      fits &= read.locks().size() <= Shipment.MAX_IDS;
    }
    return fits ? new CallersReads(reads, CallersReads.NEVER) : everything;
  }

  private void list(Strand strand, long id, long stamp, List<Long> locks, List<Read> reads) {
    OwnChanges.of(strand, id, recent)
        .ask(stamp, locks, (after, excusing) -> reads.add(new Read(id, after, excusing)));
  }

  /**
   * A read under a lock has seen the batches of its earlier holders, which may get later stamps
   * than the read has. So up to those the lock excuses a change. Returns the stamp where that ends.
   */
  private long listEarlierHolders(
      Strand strand, long id, long stamp, List<Long> locks, List<Read> reads) {
    List<Long> excusing = new ArrayList<>(locks);
    long next = Long.MAX_VALUE;
    for (HeldLock lock = strand.holds.writeLocks(); lock != null; lock = lock.outer()) {
      long handedOn = Math.max(lock.before().stamp(), lock.before().batches().stamp());
      if (handedOn > stamp && !locks.contains(lock.id())) {
        excusing.add(lock.id());
        next = Math.min(next, handedOn);
      }
    }
    if (next == Long.MAX_VALUE) {
      return stamp;
    }
    list(strand, id, stamp, excusing, reads);
    return listEarlierHolders(strand, id, next, locks, reads);
  }

  /** A lock from before the read excuses only the section's own changes. */
  private List<Long> excusing(Strand strand, long id, long readStamp, Predicate<Hold> isLater) {
    Handle handle = cache.peek(id);
    boolean hasWritten =
        strand.reads.shippedWrites.lastAnswer(id, Edit.ANY_SLOT) != null
            || (handle != null && recent.isChangedBy(strand, handle, Edit.ANY_SLOT, readStamp));
    List<Long> locks = new ArrayList<>(0);
    for (Hold hold : strand.holds.all()) {
      if (hold.mode == Mode.WRITE && (hasWritten || isLater.test(hold))) {
        locks.add(hold.lock.handle.id());
      }
    }
    return locks;
  }

  /** Returns a stamp before every change that the section's first read of an object has missed. */
  private long stampOf(Strand strand, ReadList.Read read, long id) {
    Handle handle = cache.peek(id);
    ReadList.Older older = read.older();
    long held = older == null ? stampOfCopy(id, handle) : older.stamp();
    long missed =
        recent.stampBefore(
            id, change -> !read.seen().covers(change) && !strand.reads.knows(change.batch()));
    return Math.min(held, missed);
  }

  /** Returns a stamp before every change to an object that this node has yet to date. */
  private long stampOfCopy(long id, @Nullable Handle handle) {
    long through = memberships.of(id).timeline.through();
    if (handle != null && handle.hasOverlays) {
      return handle.stamp; // The stream may have passed the stamp that a part of this node's gets.
    } else if (handle == null || !handle.hasCopy()) {
      return through;
    }
    return handle.hasGoodCopy() ? Math.max(through, handle.stamp) : handle.goodThrough;
  }

  /**
   * Returns a write of a run that would replace an unsaved change which its caller never saw, or
   * null. It adds to {@code unseen} what the stripe must check.
   */
  public ServedWrites.@Nullable Write check(
      Strand run, ServedWrites served, Collection<Unseen> unseen) {
    unseen.addAll(served.unseen);
    for (ServedWrites.Write write : served.all()) {
      Handle handle = write.handle();
      List<Long> locks = new ArrayList<>(HeldLock.ids(run.holds.writeLocks(), lock -> true));
      locks.addAll(write.locks());
      Predicate<Change> allowed =
          change -> {
            Batch batch = change.batch();
            return batch == null || Premises.shareALock(batch.writeLocks, locks);
          };
      if (handle.hasOverlays && copies.overlays(handle).unseen(write.slot(), allowed) != null) {
        return write;
      } else if (!handle.hasGoodCopy() || handle.stamp > write.afterStamp()) {
        int slot = write.slot() == Edit.ANY_SLOT ? Premises.ALL_SLOTS : write.slot();
        unseen.add(new Unseen(handle.id(), slot, write.afterStamp(), locks));
      }
    }
    return null;
  }
}
