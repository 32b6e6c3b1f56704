package io.oneheap.store.garbage;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.batch.Rewrite;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.index.SortedIds;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.Region;
import io.oneheap.store.memory.Slabs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live objects, a few at a time, while batches go on. It starts from the well-known ids,
 * and follows references and each map's buckets. Whatever a batch creates, changes, stores or
 * overwrites meanwhile is live too. Nothing here is saved, or changes what the store answers.
 *
 * <p>All that a marked object refers to is marked, or still to be read, or in the {@link ToldIds}.
 * That holds after every batch. So a marking can be {@linkplain #resume resumed} in place of a new
 * one, and then marks at least what that would have.
 */
public final class Marking {
  private static final int PAGE_BUCKETS = 64;
  private static final int COPIED_BYTES_PER_STEP = 1024;
  private static final int VALUES_PER_STEP = 16;

  /** So many objects are read together, so that their cache misses overlap. */
  private static final int MAX_GROUP = 32;

  private static final int STEPS_PER_MEMBER = 16;

  /** A body up to this size is read in one go, so no batch can change it meanwhile. */
  private static final int SHORT_BODY_BYTES = 2048;

  /** One in this many is kept unseen. A long chain's longest piece is about ten times as long. */
  private static final int CROSSINGS_PER_KEPT = 8;

  private static final long NO_MORE_ROOTS = Ids.of(Ids.WELL_KNOWN_SERIALS, 0);

  /** The objects that other stripes own. */
  public interface Elsewhere {
    boolean has(long id);

    /** Hears that one of them is live. */
    void keep(long id);
  }

  private final Cells cells;
  private final MapIndex maps;
  private final LongConsumer keep = this::keep;
  private final LongConsumer keepNow = this::keepNow;
  private final Cells.Finding keepFound = this::keep;
  private final LongArrayList group = new LongArrayList();
  private final Output scratch = new Output();
  private final LongArrayList met = new LongArrayList();
  private final LongConsumer meet = met::add;
  private SortedIds wellKnown = new SortedIds();

  /**
   * Marked objects still to be read. A map with more buckets is its last one, then minus its id.
   */
  private final Region stack;

  private final ToldIds told;
  private final ArrayDeque<Input> oldBodies = new ArrayDeque<>();

  /** A copy of the body being read, since a batch could move slots behind the reader. */
  private final Output body = new Output();

  private Input values = body.toInput();
  private @Nullable Elsewhere elsewhere;
  private @Nullable CellWalk crossings;

  /** Null unless the marking is {@linkplain #makeExact exact}. */
  private @Nullable Postponed postponed;

  private LongConsumer onHeld = id -> {};
  private boolean running;
  private boolean isSuspended;
  private boolean outdated = true;
  private long lastRoot;

  /** Each marking has two new marks: this one, and the next for what only nodes hold. */
  private int rootedMark;

  private int mark;
  private long marked;
  private long heldBytes;
  private long stepsLeft;

  public Marking(Cells cells, MapIndex maps, Slabs slabs) {
    this.cells = cells;
    this.maps = maps;
    this.stack = new Region(slabs);
    this.told = new ToldIds(slabs);
  }

  /** Starts afresh, with nothing marked. */
  public void begin(@Nullable Elsewhere others) {
    end();
    elsewhere = others;
    running = true;
    outdated = false;
    lastRoot = 0;
    rootedMark = Math.addExact(rootedMark, 2);
    mark = rootedMark;
    heldBytes = 0;
    told.begin(cells.usedBytes());
  }

  /**
   * Has the marking that has just begun take nothing for rooted only because it is in use, and
   * report each object that it then marks though no root reaches it. This costs Java heap.
   */
  public void makeExact(LongConsumer held) {
    postponed = new Postponed();
    onHeld = held;
  }

  /** Tells other stripes nothing for now, but goes on marking what batches touch. */
  public void suspend() {
    isSuspended = running;
  }

  public boolean canResume() {
    return isSuspended && told.isWhole() && postponed == null;
  }

  /** Does {@link #begin}, but keeps the marks. Other stripes are taken to have heard nothing. */
  public void resume(Elsewhere others) {
    Invariants.check(canResume(), "only a marking that has missed nothing is resumed");
    isSuspended = false;
    elsewhere = others;
    mark = rootedMark;
    told.oweAll();
  }

  public void end() {
    running = false;
    isSuspended = false;
    told.end();
    postponed = null;
    onHeld = id -> {};
    elsewhere = null;
    crossings = null;
    stack.truncate(0);
    oldBodies.clear();
    body.clear();
    values = body.toInput();
  }

  /** Ends for the rest of a view, so that batches cost nothing here. */
  public void abandon() {
    end();
    outdated = true;
  }

  /** Returns whether an object was made or a reference dropped since the last marking began. */
  public boolean isOutdated() {
    return outdated;
  }

  /** Takes an object, and all that it reaches, as live. Does nothing between markings. */
  public void keep(long id) {
    if (postponed != null && mark == rootedMark) {
      postponed.add(id);
    } else if (running) {
      keepNow(id);
    }
  }

  private void keepNow(long id) {
    keep(id, cells.find(id));
  }

  private void keep(long id, @Nullable Cell cell) {
    if (cell != null && cell.mark() < rootedMark && !Ids.isWellKnown(id)) {
      cell.setGarbage(mark, cell.isDoubted());
      marked++;
      if (mark != rootedMark) {
        heldBytes += Cells.costBytes(cell.size());
        onHeld.accept(id);
      }
      if (cell.isLeaf() && !maps.has(id)) {
        stepsLeft--; // A batch that gives it a reference keeps what that leads to.
      } else {
        push(id);
      }
    } else if (cell == null && elsewhere != null && Ids.isMortal(id) && elsewhere.has(id)) {
      tellOnce(elsewhere, id);
    }
    stepsLeft--;
  }

  private void tellOnce(Elsewhere others, long id) {
    if (told.add(id) && !isSuspended) {
      others.keep(id);
    }
  }

  public void keepAll(long[] ids) {
    if (running) {
      cells.findMarks(ids, ids.length, keepFound);
    }
  }

  /**
   * Takes a map as live that may not be in this store. That is no mark in itself, or a program that
   * keeps making maps would keep a cycle from ending.
   */
  public void keepBucketsOf(long map) {
    if (postponed != null) {
      postponed.releaseWith(map);
    }
    push(map);
  }

  /**
   * Takes a sample of the objects that refer to another stripe's as live, so that a chain is
   * followed from many places at once. Each marking has another sample, so garbage is seldom kept
   * twice. Buckets are left out, since most refer to a map elsewhere.
   */
  public void keepCrossings(Elsewhere others) {
    if (postponed == null) {
      crossings = new CellWalk(cells, cell -> keepIfCrossing(cell, others));
    }
  }

  private boolean keepIfCrossing(Cell cell, Elsewhere others) {
    long id = cell.id();
    boolean isInSample = HashCommon.murmurHash3(id + rootedMark) % CROSSINGS_PER_KEPT == 0;
    if (!isInSample
        || cell.mark() >= rootedMark
        || Ids.isBucket(id)
        || cell.isLeaf()
        || !cell.holdsValues()) {
      return false;
    }
    scratch.clear();
    cell.copy(0, cell.size(), scratch);
    Body.skip(
        scratch.toInput(),
        reference -> {
          if (others.has(reference)) {
            keep(id);
          }
        });
    return true;
  }

  /**
   * Returns whether an object is here, and known to be live. Until an exact marking has done the
   * roots, a new object is not: what it holds or drops would be taken for rooted.
   */
  public boolean isMarked(long id) {
    if (postponed != null && mark == rootedMark && postponed.wasMade(id)) {
      return false;
    }
    Cell cell = cells.find(id);
    return cell != null && cell.mark() >= rootedMark;
  }

  /** See {@link MapIndex#next}. */
  public long nextMap(long after) {
    return maps.next(after);
  }

  /** Raises {@link #marked} for something that another stripe may yet have to mark. */
  public void countMark() {
    marked++;
  }

  /** Keeps all that a checked batch changes or stores. */
  public void keepMentioned(Input changes) {
    if (running) {
      MentionedIds.read(changes, keep, created -> {});
    }
  }

  /** Keeps all that a body refers to. The body must stay as it is. */
  public void keepReferencesOf(Input oldBody) {
    oldBodies.add(oldBody);
  }

  /** Says that all which the roots reach is marked. What is marked from now on is only held. */
  public void endOfRooted() {
    mark = rootedMark + 1;
  }

  /** Keeps what a node holds. Reports those that are missing, or neither new nor rooted. */
  public void keepHeld(long[] ids, LongConsumer unreachable) {
    cells.findMarks(
        ids,
        ids.length,
        (id, cell) -> {
          if (elsewhere != null && elsewhere.has(id)) {
            countMark();
            keep(id, cell);
          } else if (cell == null || cell.mark() != rootedMark) {
            unreachable.accept(id);
            keep(id, cell);
          }
        });
  }

  /** Returns a count that rises whenever an object is found to be live. */
  public long marked() {
    return marked;
  }

  /** Returns the memory of the objects that were marked after {@link #endOfRooted}. */
  public long heldBytes() {
    return heldBytes;
  }

  /** Works for about this many lookups of an id. Returns whether nothing is left to follow. */
  public boolean advance(int steps) {
    for (stepsLeft = steps; stepsLeft > 0; ) {
      if (values.hasRemaining()) {
        readSomeValues();
      } else if (elsewhere != null && told.isAnyOwed()) {
        elsewhere.keep(told.takeOwed());
        stepsLeft--;
      } else if (stack.size() > 0) {
        followSome();
      } else if (!oldBodies.isEmpty() && (postponed == null || mark != rootedMark)) {
        open(oldBodies.remove().duplicate());
      } else if (lastRoot < NO_MORE_ROOTS) {
        nextRoot();
      } else if (crossings != null) {
        crossings = crossings.advance((int) stepsLeft) ? null : crossings;
        stepsLeft = 0;
      } else if (postponed == null || !release(postponed)) {
        return true;
      }
    }
    return false;
  }

  private boolean release(Postponed ids) {
    return mark == rootedMark ? ids.releaseDrops(this::isMarked, keepNow) : ids.releaseAny(keepNow);
  }

  /** Returns how many steps the last {@link #advance} has left unused, or minus its excess. */
  public long unusedSteps() {
    return stepsLeft;
  }

  /** Returns a walk that finds where the saved doubts differ from the marks. */
  public CellWalk compareDoubts(LongConsumer toDoubt, LongConsumer toClear) {
    return new CellWalk(
        cells,
        cell -> {
          boolean garbage = cell.mark() < rootedMark && !Ids.isWellKnown(cell.id());
          if (garbage != cell.isDoubted()) {
            (garbage ? toDoubt : toClear).accept(cell.id());
          }
          return garbage != cell.isDoubted();
        });
  }

  /** A new object need not be read: its batch has kept all that it refers to. */
  public void added(Cell cell) {
    cell.setGarbage(rootedMark, false);
    outdated = true;
    if (postponed != null && mark == rootedMark) {
      postponed.made(cell.id());
    }
    if (Ids.isWellKnown(cell.id())) {
      wellKnown.add(cell.id());
    }
  }

  public void beforeChange(Cell old, Rewrite rewrite) {
    Postponed later = postponed;
    long holder = later != null && mark == rootedMark ? holderOf(old) : 0;
    if (later != null && Ids.isMortal(holder)) {
      rewrite.droppedReferences(old, scratch, id -> later.dropped(holder, id));
    } else if (running) {
      rewrite.droppedReferences(old, scratch, keepNow);
    }
    if (!outdated) {
      rewrite.droppedReferences(old, scratch, id -> outdated = true);
    }
  }

  /** An emptied bucket is never marked, so its map stands for it. Returns 0 if it names none. */
  private long holderOf(Cell cell) {
    if (!Ids.isBucket(cell.id())) {
      return cell.id();
    }
    scratch.clear();
    cell.copy(0, cell.size(), scratch);
    return MapIndex.mapsOf(scratch.toInput()).longStream().findFirst().orElse(0);
  }

  public void clear() {
    abandon();
    wellKnown = new SortedIds();
  }

  private void nextRoot() {
    long[] object = wellKnown.above(lastRoot, 1);
    lastRoot = Math.min(maps.next(lastRoot), object.length == 0 ? NO_MORE_ROOTS : object[0]);
    if (Ids.isWellKnown(lastRoot)) {
      push(lastRoot);
    }
  }

  private void followSome() {
    if (top() < 0) {
      followBuckets(-pop(), pop());
    } else {
      long size = Math.min(MAX_GROUP, 1 + stepsLeft / STEPS_PER_MEMBER);
      while (group.size() < size && stack.size() > 0 && top() > 0) {
        group.add(pop());
      }
      cells.warm(group);
      for (int i = 0; i < group.size(); i++) {
        if (values.hasRemaining() || (i > 0 && met.size() >= stepsLeft)) {
          push(group.getLong(i));
        } else {
          follow(group.getLong(i));
        }
      }
      group.clear();
    }
    keepMet();
  }

  private void follow(long id) {
    if (maps.has(id)) {
      followBuckets(id, 0);
    }
    stepsLeft--;
    Cell cell = cells.find(id);
    if (cell != null && cell.holdsValues()) {
      body.clear();
      cell.copy(0, cell.size(), body);
      stepsLeft -= cell.size() / COPIED_BYTES_PER_STEP;
      if (cell.size() <= SHORT_BODY_BYTES) {
        readWhole(cell);
      } else {
        open(body.toInput());
      }
    }
  }

  /** Notes a body that has no reference, so that later markings need not read it. */
  private void readWhole(Cell cell) {
    Input whole = body.toInput();
    Body.readWidth(whole);
    int length = Body.readLength(whole);
    int metBefore = met.size();
    Values.skipMany(whole, length, meet);
    if (met.size() == metBefore) {
      cell.setLeaf();
    }
    stepsLeft -= 2 + length / VALUES_PER_STEP;
  }

  /** The rest of the map goes beneath its page, so that the stack stays low. */
  private void followBuckets(long map, long afterBucket) {
    long[] buckets = maps.buckets(map, afterBucket, PAGE_BUCKETS);
    if (buckets.length == PAGE_BUCKETS) {
      push(buckets[PAGE_BUCKETS - 1]);
      push(-map);
    }
    met.addElements(met.size(), buckets);
    stepsLeft--;
  }

  private void open(Input next) {
    if (Body.readWidth(next) == Body.VALUES) {
      Body.readLength(next);
      values = next;
    }
    stepsLeft--;
  }

  /** A value that is no reference costs far less than a lookup. */
  private void readSomeValues() {
    for (int count = 0; count < VALUES_PER_STEP && values.hasRemaining(); count++) {
      Values.skip(values, meet);
    }
    keepMet();
    stepsLeft--;
  }

  private void keepMet() {
    cells.findMarks(met.elements(), met.size(), keepFound);
    met.clear();
  }

  private void push(long entry) {
    stack.putLong(stack.grow(Long.BYTES), entry);
  }

  private long top() {
    return stack.getLong(stack.size() - Long.BYTES);
  }

  private long pop() {
    long top = top();
    stack.truncate(stack.size() - Long.BYTES);
    return top;
  }
}
