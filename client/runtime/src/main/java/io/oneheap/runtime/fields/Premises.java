package io.oneheap.runtime.fields;

import io.oneheap.HeapException;
import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.EarlyReads;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.fields.TestedFields.Tested;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields that one thread has read under an unshared lock, and that its writes to other data may
 * rest on, as in {@code if (show.sold < 9) tickets.add(t)}. Not for programs.
 *
 * <p>A premise is checked at the thread's next write. Two nodes can both pass that before either
 * changes the field, so it is checked again if the thread goes on to increment the field with no
 * second test.
 */
public final class Premises {
  /** Of each kind, a thread keeps only its latest. */
  private static final int MAX = 1 << 10;

  private static final ThreadLocal<Premises> CURRENT = ThreadLocal.withInitial(Premises::new);

  private record Place(long id, int number) {}

  /**
   * Outlives the unshared lock, so it keeps nothing from being collected.
   *
   * @param under the thread's innermost shared lock at the read
   * @param tested null unless the value was only compared or logged
   * @param earlier the read of this field that it replaces
   */
  private record Read(
      Place place,
      Seen seen,
      WeakReference<Handle> object,
      WeakReference<Hold> under,
      @Nullable Tested tested,
      @Nullable Earlier earlier) {}

  private record Earlier(Seen seen, @Nullable Tested tested, boolean isReliedOn) {}

  private final Map<Place, Read> sinceLastWrite = new LinkedHashMap<>();
  private final Map<Place, Read> reliedOn = new LinkedHashMap<>();

  /** The innermost shared lock at the thread's last write to each object, by id. */
  private final Map<Long, WeakReference<Hold>> written = new LinkedHashMap<>();

  /** The stripes and the fields that were asked about under one hold, whose writes are a batch. */
  private final Set<Object> asked = new HashSet<>();

  private WeakReference<Hold> askedUnder = new WeakReference<>(null);
  private @Nullable Tested next;
  private long stretch;

  private Premises() {}

  /** The task of an executor with one thread has none: it is often a report on live data. */
  private static @Nullable Premises of(Strand strand) {
    EarlyReads early = strand.reads.early;
    if (!early.locks.any() || early.locks.isOnlyExecutor()) {
      return null;
    }
    Premises own = CURRENT.get();
    if (own.stretch != early.locks.stretch()) {
      own.stretch = early.locks.stretch();
      own.sinceLastWrite.clear();
      own.reliedOn.clear();
      own.written.clear();
      own.asked.clear();
      own.next = null;
    }
    return own;
  }

  static @Nullable Tested beforeTestedRead() {
    Premises own = of(Shared.node().strand());
    if (own == null) {
      return null;
    }
    own.next = new Tested();
    return own.next;
  }

  static void afterTestedRead() {
    CURRENT.get().next = null;
  }

  /** Follows a read of a field. */
  static void read(Handle object, Layout layout, int number) {
    if (!ThreadReads.mayHoldUnsharedLock() || layout.isFinal(number)) {
      return;
    }
    Strand strand = Shared.node().strand();
    Premises own = of(strand);
    if (own == null || strand.reads.early.values.isMuted || !GuardedFields.mayBe(layout, number)) {
      return;
    }
    Seen seen = strand.reads.early.values.getOwn(object.id(), layout.slot(number));
    Place place = new Place(object.id(), number);
    // The outcome of its own change, such as a ticket's number, is right beside any other node's.
    if (seen != null && !isStillHeld(strand, own.written.get(object.id()))) {
      strand.reads.early.values.beforeWrite = Premises::beforeWrite;
      Read relied = own.reliedOn.remove(place);
      Read last = own.sinceLastWrite.getOrDefault(place, relied);
      Earlier earlier = last == null ? null : new Earlier(last.seen, last.tested, relied != null);
      Read read =
          new Read(
              place,
              seen,
              new WeakReference<>(object),
              innermost(strand),
              own.testsOf(seen, last),
              earlier);
      add(own.sinceLastWrite, place, read);
    }
  }

  /** A read that finds the same value as the last must hold for that one's uses too. */
  private @Nullable Tested testsOf(Seen seen, @Nullable Read last) {
    if (next == null || last == null || !last.seen.admits(seen.least())) {
      return next;
    } else if (last.tested == null) {
      return null;
    }
    next.alike = last.tested.alike;
    return next;
  }

  private static WeakReference<Hold> innermost(Strand strand) {
    int holds = strand.holds.count();
    return new WeakReference<>(holds == 0 ? null : strand.holds.get(holds - 1));
  }

  private static boolean isStillHeld(Strand strand, @Nullable WeakReference<Hold> earlier) {
    Hold hold = earlier == null ? null : earlier.get();
    return hold != null && strand.holds.all().contains(hold);
  }

  private static <K, T> void add(Map<K, T> latest, K place, T entry) {
    latest.remove(place);
    latest.put(place, entry);
    if (latest.size() > MAX) {
      latest.remove(latest.keySet().iterator().next());
    }
  }

  /** Precedes {@link #beforeWrite}, if the write is to a field. */
  static void beforeWriteTo(Handle object, Layout layout, int number) {
    if (!ThreadReads.mayHoldUnsharedLock()) {
      return;
    }
    Strand strand = Shared.node().strand();
    Premises own = of(strand);
    if (own == null || strand.isInSnapshot() || !GuardedFields.mayBe(layout, number)) {
      return;
    }
    GuardedFields.mark(object, layout.label(number));
    Place place = new Place(object.id(), number);
    add(own.written, object.id(), innermost(strand));
    own.reliedOn.remove(place);
    Read last = own.sinceLastWrite.remove(place); // The node judges the write by the last read.
    Earlier test = last == null ? null : last.earlier;
    if (last != null
        && test != null
        && (test.isReliedOn || test.tested != null)
        && !test.seen.admits(last.seen.least())
        && Increments.isWriting(layout.fieldName(number))) {
      String write = test.isReliedOn ? "An earlier write, which may be saved," : "It";
      require(strand, object, number, test.seen, test.tested, write);
    }
  }

  /** Precedes any write of the program's data. If it throws, the thread's section has failed. */
  public static void beforeWrite(Strand strand) {
    Premises own = of(strand);
    if (own == null || own.sinceLastWrite.isEmpty()) {
      return;
    }
    List<Read> reads = List.copyOf(own.sinceLastWrite.values());
    own.sinceLastWrite.clear(); // The thread is told once.
    for (Read read : reads) {
      Handle object = read.object.get();
      if (object == null) {
        continue;
      }
      // A shared lock that spans the read and the write is taken for the field's.
      if (!isStillHeld(strand, read.under)) {
        own.catchUpOnce(strand, object, Layout.of(object).label(read.place.number));
        add(own.reliedOn, read.place, read);
      }
      require(strand, object, read.place.number, read.seen, read.tested, "It");
    }
  }

  /** A batch waits for each stripe once at most, and only for the sake of a guarded field. */
  private void catchUpOnce(Strand strand, Handle object, String field) {
    if (!isStillHeld(strand, askedUnder)) {
      askedUnder = innermost(strand);
      asked.clear();
    }
    int stripe = Shared.node().stripeOf(object.id());
    if (!asked.contains(stripe)
        && asked.add(List.of(stripe, field))
        && GuardedFields.isMarked(object, field)) {
      asked.add(stripe);
      Shared.node().asides.freshReads.catchUp(object);
    }
  }

  private static void require(
      Strand strand, Handle object, int number, Seen seen, @Nullable Tested tested, String write) {
    LongPredicate isAlike = value -> tested != null && tested.alike.contains(value);
    Layout layout = Layout.of(object);
    if (Shared.node().asides.freshReads.isOutdated(object, layout.slot(number), seen, isAlike)
        && GuardedFields.isMarked(object, layout.label(number))) {
      HeapException refusal = LocalLockCheck.outdated(write, layout.label(number));
      throw Shared.node().fail(strand, refusal);
    }
  }
}
