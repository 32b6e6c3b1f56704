package io.oneheap.node.engine.conflicts;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Change;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.KeptVersion;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.ChangeClock;
import io.oneheap.node.section.EarlyReads;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises.Scope;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers when each slot last changed, for as long as a section is open that began before that.
 * Times are those of the {@link ChangeClock}. Another node's change is dated by its invalidation,
 * which comes before the grant of any lock on the same stripe that it was made under.
 */
public final class RecentChanges {
  /** Beyond this many objects, only those that an open section has read are kept. */
  private static final int MAX_UNREAD = 1 << 12;

  /** The same, while a section is open that has read too many objects to list. */
  private static final int MAX_UNLISTED = 1 << 17;

  private static final int TICKS_BETWEEN_ENCODINGS = 40;

  /** The kept versions may take this share of the cache's size, on top of it. */
  private static final int KEPT_SHARE = 4;

  private static final long MIN_KEPT_BYTES = 1 << 20;

  /** The table keeps this much room, or a busy node's would shrink and grow with each tick. */
  private static final int USUAL_ENTRIES = 1 << 10;

  private static final int MAX_GAPS = 8;
  private static final long MAX_UNSIFTED_BYTES = 4 << 20;

  /** By object, in the order of their last changes. Look one up with {@link #entry}. */
  private final Long2ObjectLinkedOpenHashMap<ObjectChanges> entries =
      new Long2ObjectLinkedOpenHashMap<>(USUAL_ENTRIES);

  private final EvictedVersions evicted = new EvictedVersions(this::keep);
  private final Cache cache;
  private final List<Strand> strands;
  private final List<EarlyReads> early = new ArrayList<>();
  private final ChangeClock time;
  private final Memberships memberships;
  private final SlowSections slowSections;
  private final long maxKeptBytes;
  private long keptBytes;
  private long ticks;

  /** No open section has missed a change up to this time. */
  private long oldestStart;

  private long forgottenThrough;

  /** Finding the unread objects takes a while, so it waits until there may be many. */
  private int pruneAt = MAX_UNREAD;

  /** {@code strands} is a view that includes every strand with an open section. */
  public RecentChanges(
      Cache cache,
      long cacheBytes,
      ChangeClock time,
      Memberships memberships,
      List<Strand> strands) {
    maxKeptBytes = Math.max(MIN_KEPT_BYTES, cacheBytes / KEPT_SHARE);
    this.memberships = memberships;
    this.time = time;
    this.cache = cache;
    this.strands = strands;
    slowSections = new SlowSections(memberships, strands);
  }

  /** Precedes a read. If it is the first of the strand's {@link EarlyReads}, changes are kept. */
  public void beforeRead(Strand strand) {
    if (strand.reads.isEarlyDue()) {
      strand.reads.beginEarly(time);
      for (EarlyReads reads : strand.reads.early.withKeeper()) {
        if (!reads.isListed) {
          reads.isListed = true;
          early.add(reads);
        }
      }
    }
  }

  private static boolean endIfOver(EarlyReads reads) {
    reads.isListed = reads.isOn();
    if (!reads.isListed) {
      reads.end();
    }
    return !reads.isListed;
  }

  public void published(Batch batch) {
    time.advance();
    batch.publishedAt = time.now();
  }

  /** Dates the result of one of this node's batches. */
  public void settled(Batch batch) {
    time.advance();
    batch.settledAt = time.now();
  }

  public void saved(Handle handle, Edit edit, Change change) {
    if (!matters(handle)) {
      return;
    }
    evicted.passOn(handle.id());
    ObjectChanges entry = touch(handle.id(), change);
    entry.changedElsewhereAt = change.isElsewhere() ? change.time() : entry.changedElsewhereAt;
    if (edit.isResizing()) {
      entry.resized(change);
    } else {
      entry.changed(edit, change);
    }
    if (entry.expected != null) {
      expect(entry, edit.over(entry.expected.get(cache.handles::find)));
    } else if (!handle.hasGoodCopy()) {
      addGap(entry, new Change(change.time(), null, Objects.requireNonNull(change.batch()).stamp));
    }
  }

  /** A bucket is only written under its own lock, so only {@link LocalLockCheck} asks about one. */
  private boolean matters(Handle handle) {
    return !Ids.isBucket(handle.id()) || !early.isEmpty();
  }

  /** Call this while a copy is still good but is about to be given up, then advance the clock. */
  public void outdating(@Nullable Handle handle) {
    if (handle != null && mayHaveBeenRead(handle)) {
      evicted.passOn(handle.id());
      keep(
          handle.id(),
          Objects.requireNonNull(handle.copy()),
          new Change(time.now() + 1, null, memberships.of(handle.id()).timeline.through()));
    }
  }

  /** Does {@link #outdating} for a copy that is unlikely to be wanted again soon. */
  public void evicting(Handle handle) {
    if (mayHaveBeenRead(handle)) {
      if (evicted.unsiftedBytes() > MAX_UNSIFTED_BYTES) {
        siftEvicted(earliestStart());
      }
      evicted.add(
          handle.id(),
          Objects.requireNonNull(handle.copy()),
          handle.cachedBytes,
          time.now() + 1,
          memberships.of(handle.id()).timeline.through());
    }
  }

  /** A read that is not listed yet loses nothing by this: its version just becomes a gap. */
  private void siftEvicted(long earliestStart) {
    evicted.forgetThrough(earliestStart);
    LongSet read = new LongOpenHashSet();
    boolean listed = !evicted.hasUnsifted() || addReadsTo(read);
    evicted.sift(id -> !listed || read.contains(id));
  }

  private boolean mayHaveBeenRead(Handle handle) {
    return !(strands.isEmpty() && early.isEmpty()) && handle.hasGoodCopy() && matters(handle);
  }

  private void keep(long id, @Nullable Slots version, Change change) {
    ObjectChanges entry = touch(id, change);
    entry.outdating = change;
    slowSections.outdated(id);
    expect(entry, version);
    if (version == null) {
      addGap(entry, change);
    } else if (keptBytes > maxKeptBytes) {
      dropVersions();
    }
  }

  private @Nullable ObjectChanges entry(long id) {
    evicted.passOn(id);
    return entries.get(id);
  }

  private void expect(ObjectChanges entry, @Nullable Slots version) {
    keptBytes -= entry.expected == null ? 0 : entry.expected.weightBytes();
    entry.expected = version == null ? null : new KeptVersion(version);
    keptBytes += entry.expected == null ? 0 : entry.expected.weightBytes();
  }

  /** Frees half of the budget: first from the objects that nobody has read, and oldest first. */
  private void dropVersions() {
    LongSet read = new LongOpenHashSet();
    addReadsTo(read);
    for (LongSet spared : List.of(read, LongSet.of())) {
      for (LongIterator ids = entries.keySet().iterator();
          ids.hasNext() && keptBytes > maxKeptBytes / 2; ) {
        long id = ids.nextLong();
        ObjectChanges entry = entries.get(id);
        if (entry.expected != null && !spared.contains(id)) {
          expect(entry, null);
          addGap(entry, Objects.requireNonNull(entry.outdating));
        }
      }
    }
  }

  private void addGap(ObjectChanges entry, Change gap) {
    List<Change> gaps = new ArrayList<>(entry.gaps);
    gaps.removeIf(earlier -> earlier.time() <= oldestStart);
    gaps.add(gap);
    if (gaps.size() > MAX_GAPS) {
      Change oldest = gaps.remove(0);
      gaps.set(0, new Change(gaps.get(0).time(), null, oldest.afterStamp()));
    }
    entry.gaps = gaps;
  }

  /** Follows the loss of a connection, and of what was on its way there. */
  public void onConnectionReplaced() {
    evicted.passOnAll();
    slowSections.repeat(entries.keySet());
  }

  /** Does {@link #outdating} for each of a stripe's copies that an open section may have read. */
  public void outdatingAll(Membership owner) {
    onConnectionReplaced();
    LongSet read = new LongOpenHashSet();
    boolean listed = addReadsTo(read);
    cache.forEach(
        handle -> {
          if (handle.followed
              && memberships.of(handle.id()) == owner
              && (!listed || read.contains(handle.id()) || hasAny(handle))) {
            outdating(handle);
          }
        });
  }

  /** Finds what other nodes changed, if the copy is now good again. */
  public void refreshed(long id) {
    ObjectChanges entry = entry(id);
    Handle handle = entry == null ? null : cache.peek(id);
    Slots after = handle == null ? null : handle.goodCopy();
    if (entry == null || handle == null || after == null || entry.expected == null) {
      return;
    }
    Slots before = entry.expected.get(cache.handles::find);
    Change change = Objects.requireNonNull(entry.outdating);
    expect(entry, null);
    if (handle.scope != Scope.FIELDS && before.length() != after.length()) {
      entry.resized(change);
      entry.changedElsewhereAt = change.time();
    } else if (before.width() == after.width()) {
      before.diff(
          after,
          slot -> {
            // Padding changes no field.
            if (after.width() != Body.VALUES
                || after.get(slot) != null
                || before.get(slot) != null) {
              entry.bySlot().put(slot, change);
              entry.changedElsewhereAt = change.time();
            }
          });
    }
  }

  boolean hasAnyAfter(Handle handle, long time) {
    ObjectChanges entry = entry(handle.id());
    return entry != null && entry.newest > time;
  }

  boolean hasAny(Handle handle) {
    return entry(handle.id()) != null;
  }

  /** Returns whether another node may have made a slot's last change, or any, after a time. */
  boolean isChangedElsewhere(Handle handle, int slot, long after) {
    ObjectChanges entry = entry(handle.id());
    if (entry == null) {
      return false;
    }
    Change last = entry.bySlot().get(slot);
    long time =
        slot == Edit.ANY_SLOT
            ? entry.changedElsewhereAt
            : last != null && last.isElsewhere() ? last.time() : 0;
    return time > after || gaps(handle, slot).stream().anyMatch(gap -> gap.time() > after);
  }

  /** Returns whether this node has made the last dated change to a slot, or to any. */
  boolean isChangedHere(Handle handle, int slot) {
    return handle.hasOverlays || unseen(handle, slot, Change::isElsewhere) != null;
  }

  /**
   * Returns whether a section or its tasks have saved the last dated change to a slot, or to any,
   * after a stamp. An earlier change may be from another section of the same thread.
   */
  boolean isChangedBy(Strand strand, Handle handle, int slot, long afterStamp) {
    Predicate<@Nullable Batch> isOwn =
        batch -> batch != null && batch.stamp > afterStamp && isFrom(strand, batch);
    return unseen(handle, slot, change -> !isOwn.test(change.batch())) != null;
  }

  /** Returns the batches of a section and its tasks that are the last changes to any slots. */
  List<Batch> savedBy(Strand strand, long id) {
    ObjectChanges entry = entry(id);
    return entry == null
        ? List.of()
        : Stream.concat(entry.bySlot().values().stream(), Stream.ofNullable(entry.resize))
            .map(Change::batch)
            .filter(Objects::nonNull)
            .filter(batch -> isFrom(strand, batch))
            .toList();
  }

  private static boolean isFrom(Strand strand, @Nullable Batch batch) {
    return batch != null && (strand.reads.knows(batch) || batch.isFrom(strand.reads));
  }

  /** Returns the times at which another node may have made a slot's last change, unknown here. */
  List<Change> gaps(Handle handle, int slot) {
    ObjectChanges entry = entry(handle.id());
    if (entry == null || entry.gaps.isEmpty()) {
      return List.of();
    }
    Change known = entry.bySlot().getOrDefault(slot, entry.resize);
    return entry.gaps.stream()
        .filter(gap -> known == null || known.batch() == null || known.time() <= gap.time())
        .toList();
  }

  /** Returns a stamp before all of an object's changes that pass a test, or the largest stamp. */
  long stampBefore(long id, Predicate<Change> test) {
    ObjectChanges entry = entry(id);
    if (entry == null) {
      return Long.MAX_VALUE;
    }
    return Stream.of(
            entry.bySlot().values().stream(),
            entry.gaps.stream(),
            Stream.of(entry.resize, entry.outdating))
        .<Change>flatMap(changes -> changes.filter(Objects::nonNull))
        .filter(test)
        .mapToLong(RecentChanges::stampBefore)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A batch whose result was lost with a connection has no stamp. */
  private static long stampBefore(Change change) {
    Batch batch = change.batch();
    return batch == null ? change.afterStamp() : Math.max(0, batch.stamp - 1);
  }

  /** Returns the time of the last change that was forgotten though a section may have missed it. */
  long forgottenThrough() {
    return forgottenThrough;
  }

  /** Returns the last change to a slot, to its place or to any slot, if it is not {@code seen}. */
  @Nullable Change unseen(Handle handle, int slot, Predicate<Change> seen) {
    ObjectChanges entry = entry(handle.id());
    if (entry == null) {
      return null;
    } else if (entry.resize != null && !seen.test(entry.resize)) {
      return entry.resize;
    } else if (slot == Edit.ANY_SLOT) {
      return entry.bySlot().values().stream().filter(seen.negate()).findAny().orElse(null);
    }
    Change change = entry.bySlot().get(slot);
    return change == null || seen.test(change) ? null : change;
  }

  /** Returns a time up to which no open section has missed a change. It is asked at any time. */
  private long earliestStart() {
    long earliest = time.now();
    for (Strand strand : strands) {
      earliest = Math.min(earliest, strand.reads.start());
    }
    for (EarlyReads reads : early) {
      earliest = Math.min(earliest, reads.start());
    }
    return earliest;
  }

  /** Forgets what no open section can have missed. */
  public void tick() {
    early.removeIf(RecentChanges::endIfOver);
    oldestStart = earliestStart();
    siftEvicted(oldestStart);
    while (!entries.isEmpty() && entries.get(entries.firstLongKey()).newest <= oldestStart) {
      expect(entries.removeFirst(), null);
    }
    pruneAt = Math.min(pruneAt, MAX_UNREAD + 2 * entries.size());
    if (entries.size() > pruneAt) {
      forgetUnread();
      pruneAt = MAX_UNREAD + entries.size() + entries.size() / 4;
    }
    slowSections.tick(time.now());
    time.stamp(memberships.lowestThrough());
    if (++ticks % TICKS_BETWEEN_ENCODINGS == 0) {
      strands.forEach(strand -> strand.reads.encodeOlder());
      for (ObjectChanges entry : entries.values()) {
        if (entry.expected != null) {
          entry.expected.encode();
        }
      }
    }
  }

  private void forgetUnread() {
    LongSet read = new LongOpenHashSet();
    int excess = entries.size() - (addReadsTo(read) ? MAX_UNREAD : MAX_UNLISTED);
    for (LongIterator oldest = entries.keySet().iterator(); excess > 0; excess--) {
      long id = oldest.nextLong();
      if (!read.contains(id)) {
        forgottenThrough = Math.max(forgottenThrough, entries.get(id).newest);
        expect(entries.get(id), null);
        oldest.remove();
      }
    }
  }

  private boolean addReadsTo(LongSet read) {
    boolean listed = true;
    for (Strand strand : strands) {
      listed &= strand.reads.addTo(read);
    }
    early.forEach(reads -> reads.addIdsTo(read));
    return listed;
  }

  private ObjectChanges touch(long id, Change change) {
    ObjectChanges entry = entries.getAndMoveToLast(id);
    if (entry == null) {
      entry = new ObjectChanges();
      entries.put(id, entry);
    }
    entry.newest = Math.max(entry.newest, change.time());
    return entry;
  }
}
