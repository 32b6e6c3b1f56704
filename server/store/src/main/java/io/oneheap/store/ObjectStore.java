package io.oneheap.store;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.Refusal;
import io.oneheap.store.batch.BaseCheck;
import io.oneheap.store.batch.BatchCheck;
import io.oneheap.store.batch.BatchPlan;
import io.oneheap.store.batch.Forecast;
import io.oneheap.store.batch.Overwrites;
import io.oneheap.store.batch.Planner;
import io.oneheap.store.batch.ReadCheck;
import io.oneheap.store.batch.Rewrite;
import io.oneheap.store.batch.Room;
import io.oneheap.store.batch.SizeBound;
import io.oneheap.store.batch.SlotOffsets;
import io.oneheap.store.garbage.Marking;
import io.oneheap.store.garbage.MentionedIds;
import io.oneheap.store.garbage.Verdict;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.BatchLocks;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.store.memory.SlabWipe;
import io.oneheap.store.memory.Slabs;
import io.oneheap.store.memory.StoreWork;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Past;
import io.oneheap.store.snapshot.Fate;
import io.oneheap.store.snapshot.ObjectSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds objects as (id, stamp, type, body), each body in its wire encoding. An object that does not
 * exist, such as an empty bucket or a condemned object, reads as stamp 0, type 0 and no slots.
 */
public final class ObjectStore {
  /** The size of the buffers that a large store asks for. It never lets go of one. */
  public static final int SLAB_BYTES = Slabs.BYTES;

  /**
   * A bucket that names no map is indexed under a well-known id, so it stays until it is emptied.
   */
  private static final LongList NO_MAP = LongList.of(Ids.of(0, Ids.PARTITIONS - 1));

  private final Slabs slabs;
  private final Cells cells;
  private final ObjectSnapshot snapshot;
  private final Planner planner;
  private final Overwrites overwrites;
  private final Verdict verdict;
  private final Marking marking;
  private final MentionedIds mentions;
  private final Past past;
  private final Transit transit;
  private final MapIndex maps = new MapIndex();
  private final SlotOffsets slotOffsets = new SlotOffsets();
  private final Output readBuffer = new Output();
  private final Output writeBuffer = new Output();
  private LongPredicate elsewhere = id -> false;

  /**
   * What became of a batch. The lists are in the batch's order, and empty if it was refused.
   *
   * @param changed the objects that took the batch's stamp, and the buckets that it emptied
   * @param created those of {@code changed} that a creation made; never a bucket
   * @param previousStamps the stamp that each of {@code changed} had before, or 0
   */
  public record Outcome(
      @Nullable Refusal refusal, LongList changed, LongList created, LongList previousStamps) {
    public static Outcome refused(Refusal refusal) {
      return new Outcome(refusal, LongList.of(), LongList.of(), LongList.of());
    }
  }

  /** What would become of a batch, and how much it would add to {@link #usedBytes}. */
  public record Trial(@Nullable Refusal refusal, long growthBytes) {}

  /**
   * Makes an empty store, which asks for no memory until it needs some.
   *
   * @param allocator gives a buffer of so many bytes, or of several slabs in place of one
   * @param pastBytes the room for the {@link Past}, which has a megabyte at least
   */
  public ObjectStore(IntFunction<ByteBuffer> allocator, long pastBytes) {
    slabs = new Slabs(allocator);
    cells = new Cells(slabs);
    snapshot = new ObjectSnapshot(cells, slabs);
    planner = new Planner(cells, slotOffsets, slabs);
    overwrites = new Overwrites(cells, slotOffsets);
    verdict = new Verdict(cells, snapshot, this::remove);
    marking = new Marking(cells, maps, slabs);
    mentions = new MentionedIds(cells, verdict, this::isElsewhere);
    past = new Past(cells, slabs, pastBytes);
    transit = new Transit(this, cells, maps);
  }

  /** Makes an empty store with the least room for its past. */
  public ObjectStore(IntFunction<ByteBuffer> allocator) {
    this(allocator, 0);
  }

  /** Names the objects that may exist though they are not here. Batches may refer to them. */
  public void setElsewhere(LongPredicate ids) {
    elsewhere = ids;
  }

  public boolean isElsewhere(long id) {
    return elsewhere.test(id);
  }

  /** Reports the map of each entry that a batch adds, changes or removes. Null ends that. */
  public void listenToEntries(@Nullable LongConsumer listener) {
    maps.listener = listener;
  }

  public StoreWork work() {
    return slabs.work;
  }

  public Past past() {
    return past;
  }

  /** Begins to overwrite the memory that holds no object. The caller closes it. */
  public MemoryWipe wipe() {
    return new MemoryWipe(past, new SlabWipe(cells, slabs));
  }

  public Census census() {
    return new Census(this, cells, maps);
  }

  public Transit transit() {
    return transit;
  }

  /** Returns an empty forecast of this store's growth, which may fall short by some bytes. */
  public Forecast newForecast(long slackBytes) {
    return new Forecast(cells, slackBytes);
  }

  public SizeBound newSizeBound(long maxBytes) {
    return new SizeBound(cells, planner, maxBytes);
  }

  /** Returns the saved part of garbage collection, which every server changes alike. */
  public Verdict verdict() {
    return verdict;
  }

  /** Returns the part of garbage collection that one server does alone. */
  public Marking marking() {
    return marking;
  }

  /**
   * Checks a batch's {@link Changes}, without consuming them. Any store can apply one that passes.
   *
   * @return the objects that they name
   * @throws MalformedException if they break the format, are too long or name an object twice
   */
  public static LongList check(Input changes) {
    return BatchCheck.check(changes);
  }

  /**
   * Applies all of a {@linkplain #check checked} batch or none of it, without consuming it.
   *
   * <p>The refusal is {@link Refusal#OBJECT_TOO_LARGE} if a body would pass {@link
   * Limits#OBJECT_BYTES}, or if the bodies that grow would gain more than twice {@link
   * Limits#BATCH_BYTES} between them, which takes far more padding than data. It is {@link
   * Refusal#COLLECTED} if the batch would store or change an object that is gone.
   *
   * @param locks the batch's write locks, innermost first
   * @param room says whether to refuse the batch if it would add to {@link #usedBytes}
   */
  public Outcome apply(Input changes, long stamp, List<Long> locks, Room room) {
    past.beginBatch(stamp);
    Cell[] targets = overwrites.plan(changes, room);
    if (targets != null) {
      return overwrite(targets, stamp, new BatchLocks(locks));
    }
    if (!mentions.areAllThere(changes)) {
      return Outcome.refused(Refusal.COLLECTED);
    }
    BatchPlan plan = new BatchPlan(changes, planner, room);
    Refusal refusal = plan.refusal();
    return refusal == null
        ? carryOut(plan, changes, stamp, new BatchLocks(locks))
        : Outcome.refused(refusal);
  }

  /** Finds out what {@link #apply} would make of a batch, and changes no object. */
  public Trial trial(Input changes, Room room) {
    if (!mentions.areAllThere(changes)) {
      return new Trial(Refusal.COLLECTED, 0);
    }
    marking.keepMentioned(changes);
    BatchPlan plan = new BatchPlan(changes, planner, room);
    return new Trial(plan.refusal(), Math.max(0, plan.storeGrowthBytes()));
  }

  /**
   * Applies a batch that has passed its {@link #trial}, and whose objects have not changed since.
   * Its stamp must be above theirs, and may be below those of other objects.
   */
  public Outcome applyAfterTrial(Input changes, long stamp, List<Long> locks) {
    past.beginBatch(stamp);
    Cell[] targets = overwrites.plan(changes, Room.FREE);
    return targets != null
        ? overwrite(targets, stamp, new BatchLocks(locks))
        : carryOut(
            new BatchPlan(changes, planner, Room.FREE), changes, stamp, new BatchLocks(locks));
  }

  private Outcome carryOut(BatchPlan plan, Input changes, long stamp, BatchLocks locks) {
    Outcome outcome =
        new Outcome(null, new LongArrayList(), new LongArrayList(), new LongArrayList());
    marking.keepMentioned(changes);
    plan.forEach(rewrite -> commit(rewrite, stamp, locks, outcome));
    return outcome;
  }

  /** Returns whether these objects hold what a checked batch's writer saw, in each base's scope. */
  public boolean stillHas(Input changes, List<Premises.Base> bases) {
    return BaseCheck.holds(changes, bases, cells, slotOffsets);
  }

  /** See {@link ReadCheck#changesNow}. */
  public @Nullable Input changesNow(ReadSet reads, Input changes) {
    return ReadCheck.changesNow(reads, changes, cells, slotOffsets);
  }

  private Outcome overwrite(Cell[] targets, long stamp, BatchLocks locks) {
    LongList changed = new LongArrayList(targets.length);
    LongList previousStamps = new LongArrayList(targets.length);
    overwrites.noteIn(past, targets);
    for (Cell cell : targets) {
      long id = cell.id();
      long previous = cell.stamp();
      changed.add(id);
      slabs.work.changed(id, cell.size(), cell.size());
      previousStamps.add(previous);
      marking.keep(id);
      if (maps.listener != null) {
        maps.report(id, mapsOf(id, cell));
      }
      snapshot.preserve(cell);
      cell.setLocks(cell.locks().after(id, previous, stamp, locks));
      cell.describe(stamp, cell.type(), snapshot.epoch());
    }
    overwrites.write(targets);
    return new Outcome(null, changed, LongList.of(), previousStamps);
  }

  private void commit(Rewrite rewrite, long stamp, BatchLocks locks, Outcome outcome) {
    long id = rewrite.id();
    Cell old = cells.find(id);
    if (old == null && rewrite.vanishes()) {
      return;
    }
    long previous = old == null ? 0 : old.stamp();
    CommonLocks before = old == null ? CommonLocks.UNCHANGED : old.locks();
    outcome.previousStamps.add(previous);
    if (old != null) {
      snapshot.preserve(old);
      rewrite.noteIn(past, old);
      marking.beforeChange(old, rewrite);
      // A cell that changes its size can slip behind the walk that would have cleared it.
      verdict.setDoubt(old, false);
    }
    LongList mapsBefore = mapsOf(id, old);
    slotOffsets.follow(id, rewrite.keptSlots());
    int oldSize = old == null ? 0 : old.size();
    Cell now = null;
    if (old != null && rewrite.vanishes()) {
      cells.remove(old);
    } else {
      now = rewrite.writeOver(old, cells, writeBuffer);
      now.describe(stamp, rewrite.type(), snapshot.epoch());
      now.setHash(rewrite.hash());
      now.setLocks(rewrite.hasSteps() ? before.after(id, previous, stamp, locks) : before);
      if (old == null) {
        marking.added(now);
      }
    }
    slabs.work.changed(id, oldSize, now == null ? 0 : now.size());
    LongList mapsAfter = mapsOf(id, now);
    past.entriesChanged(id, mapsBefore, mapsAfter);
    maps.update(id, mapsBefore, mapsAfter);
    outcome.changed.add(id);
    if (old == null && !Ids.isBucket(id)) {
      outcome.created.add(id);
    }
  }

  void remove(Cell cell) {
    long id = cell.id();
    snapshot.preserve(cell);
    maps.update(id, mapsOf(id, cell), LongList.of());
    slotOffsets.forget(id);
    slabs.work.removed(id, cell.size());
    cells.remove(cell);
  }

  /** Finds an object for a reader, who must not see one that is condemned or in transit. */
  @Nullable Cell shown(long id) {
    Cell cell = cells.find(id);
    return cell == null || verdict.hides(cell) || transit.hidden().hold(id) ? null : cell;
  }

  private LongList mapsOf(long id, @Nullable Cell cell) {
    if (cell == null || !Ids.isBucket(id)) {
      return LongList.of();
    }
    LongList owners = MapIndex.mapsOf(body(cell));
    return owners.isEmpty() ? NO_MAP : owners;
  }

  /** Makes a use of these objects that follows soon several times quicker. It changes nothing. */
  public void warm(LongList ids) {
    cells.warm(ids);
  }

  /** Takes only the first step of {@link #warm}, and does not wait. The result means nothing. */
  public long warmAddress(long id) {
    return cells.warmAddress(id);
  }

  /** Like {@link #warm}, for objects that are about to change. */
  public void warmForChange(LongList ids) {
    past.warm(ids);
    cells.warm(ids);
  }

  /** Like {@link #warm}, for a caller that may need no more than the stamps. */
  public void warmStamps(LongList ids) {
    cells.warmHeaders(ids);
  }

  /** Adds the ids of the objects that a checked batch changes, without consuming it. */
  public static void addChanged(Input changes, LongList to) {
    BatchCheck.addChanged(changes, to);
  }

  /** Reports each id that a checked batch changes or stores, without consuming it. */
  public static void forEachMention(Input changes, LongConsumer to) {
    MentionedIds.read(changes, to, created -> {});
  }

  /** Returns whether an object was collected, or never made. */
  public boolean isGone(long id) {
    return Ids.isMortal(id) && stamp(id) == 0 && !isElsewhere(id);
  }

  /** Returns the stamp of an object's last change. */
  public long stamp(long id) {
    Cell cell = shown(id);
    return cell == null ? 0 : cell.stamp();
  }

  /**
   * Like {@link #stamp}, but the same on every server, so a batch's result may rest on it.
   *
   * @param hidesDoubted whether to answer as if a verdict were expected
   */
  public long savedStamp(long id, boolean hidesDoubted) {
    Cell cell = cells.find(id);
    return cell == null || verdict.hides(cell, hidesDoubted) ? 0 : cell.stamp();
  }

  /** Returns an object's type without copying its body. */
  public int type(long id) {
    Cell cell = shown(id);
    return cell == null ? 0 : cell.type();
  }

  /** Returns the size of an object's body without copying it, or 0 if the object does not exist. */
  public int bodyBytes(long id) {
    Cell cell = shown(id);
    return cell == null ? 0 : cell.size();
  }

  public StoredVersion read(long id) {
    Cell cell = shown(id);
    return cell == null
        ? StoredVersion.absent()
        : new StoredVersion(cell.stamp(), cell.type(), cell.hash(), body(cell));
  }

  /** Returns what is known of the locks under which an object has changed. */
  public CommonLocks locks(long id) {
    Cell cell = shown(id);
    return cell == null ? CommonLocks.UNCHANGED : cell.locks();
  }

  private Input body(Cell cell) {
    readBuffer.clear();
    cell.copy(0, cell.size(), readBuffer);
    return readBuffer.toInput();
  }

  /**
   * Reads an object that exists, is small enough, and then passes a test; or returns null. It first
   * reports each id that the object refers to. Neither callback may read a body, or change one.
   */
  public @Nullable StoredVersion readIf(
      long id, int maxBytes, LongPredicate test, LongConsumer references) {
    Cell cell = shown(id);
    if (cell == null || cell.size() > maxBytes || !test.test(id)) {
      return null;
    }
    Input body = body(cell);
    if (!cell.isLeaf()) {
      boolean[] refers = {false};
      Body.skip(
          body.duplicate(),
          reference -> {
            refers[0] = true;
            references.accept(reference);
          });
      if (!refers[0]) {
        cell.setLeaf();
      }
    }
    return new StoredVersion(cell.stamp(), cell.type(), cell.hash(), body);
  }

  /** Reports each id that an object refers to, in slot order. {@code to} may use the store. */
  public void references(long id, LongConsumer to) {
    LongList found = new LongArrayList();
    Body.skip(read(id).body(), found::add);
    found.forEach(to);
  }

  /** Returns how many entries a map has in all its buckets. */
  public long entries(long map) {
    return maps.entries(map);
  }

  /** Returns up to {@code limit} of a map's buckets, in id order, above {@code afterBucket}. */
  public long[] buckets(long map, long afterBucket, int limit) {
    return maps.buckets(map, afterBucket, limit);
  }

  /** Returns how many objects exist, counting buckets that are not empty. */
  public long objects() {
    return cells.count();
  }

  /** Returns how many maps have entries here. */
  public long maps() {
    return maps.count();
  }

  /** Returns the memory that the objects take, with their headers and an allowance for indexes. */
  public long usedBytes() {
    return cells.usedBytes();
  }

  /** Starts a snapshot of the objects as they are now, and abandons any that is unfinished. */
  public void beginSnapshot() {
    snapshot.begin(verdict.isPassed());
  }

  /**
   * Appends the snapshot's next chunk: at most 128 KB and one more object.
   *
   * @return whether more chunks follow; if not, the snapshot has ended
   */
  public boolean nextChunk(Output out) {
    return snapshot.nextChunk(out);
  }

  /**
   * Returns the memory, beyond {@link #usedBytes}, of old versions that are kept for the snapshot.
   */
  public long snapshotBacklogBytes() {
    return snapshot.backlogBytes();
  }

  /** Returns whether a snapshot has chunks left. The store gives one up if it needs the memory. */
  public boolean hasSnapshot() {
    return snapshot.isRunning();
  }

  public void abandonSnapshot() {
    snapshot.abandon();
  }

  /**
   * Adds a chunk's objects. Giving an empty store every chunk, in any order, restores a snapshot.
   *
   * @throws MalformedException if the chunk is damaged or repeats an object; clear the store then
   */
  public void restore(Input chunk) {
    LongList ids = new LongArrayList();
    List<Runnable> additions = new ArrayList<>();
    ObjectSnapshot.read(
        chunk,
        (id, version, locks, fate) -> {
          ids.add(id);
          additions.add(() -> restore(id, version, locks, fate));
        });
    cells.warmAddresses(ids.toLongArray());
    additions.forEach(Runnable::run);
  }

  void restore(long id, StoredVersion version, CommonLocks locks, Fate fate) {
    if (cells.find(id) != null) {
      throw new MalformedException("a snapshot holds object " + id + " twice");
    }
    Cell cell = cells.add(id, version.body().remaining());
    cell.write(0, version.body());
    cell.describe(version.stamp(), version.type(), snapshot.epoch());
    cell.setHash(version.hash());
    cell.setLocks(locks);
    maps.update(id, LongList.of(), mapsOf(id, cell));
    marking.added(cell);
    verdict.restore(cell, fate);
    slabs.work.loaded(id, cell.size());
  }

  /** Forgets every object, and abandons any snapshot. The memory is kept for reuse. */
  public void clear() {
    snapshot.abandon();
    cells.clear();
    maps.clear();
    slotOffsets.clear();
    slabs.work.clear();
    verdict.clear();
    marking.clear();
    past.clear();
    transit.hide(Partitions.NONE);
  }
}
