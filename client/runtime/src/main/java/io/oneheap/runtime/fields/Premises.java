package io.oneheap.runtime.fields;

import io.oneheap.HeapException;
import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.EarlyReads;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields that one thread has read under an unshared lock, and that its writes to other data may
 * rest on, as in {@code if (show.sold < 9) tickets.add(t)}. Not for programs.
 *
 * <p>A premise is checked at the thread's next write. Two nodes can both pass that before either
 * changes the field, so it is checked again if the thread goes on to write the field itself.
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
   */
  private record Read(
      Place place, Seen seen, WeakReference<Handle> object, WeakReference<Hold> under) {}

  private final Map<Place, Read> sinceLastWrite = new LinkedHashMap<>();
  private final Map<Place, Read> reliedOn = new LinkedHashMap<>();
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
    }
    return own;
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
    if (seen != null) {
      strand.reads.early.values.beforeWrite = Premises::beforeWrite;
      int holds = strand.holds.count();
      Hold under = holds == 0 ? null : strand.holds.get(holds - 1);
      Place place = new Place(object.id(), number);
      add(
          own.sinceLastWrite,
          new Read(place, seen, new WeakReference<>(object), new WeakReference<>(under)));
    }
  }

  private static void add(Map<Place, Read> reads, Read read) {
    reads.remove(read.place);
    reads.put(read.place, read);
    if (reads.size() > MAX) {
      reads.remove(reads.keySet().iterator().next());
    }
  }

  /** Precedes {@link #beforeWrite}, if the write is to a field. */
  static void beforeWriteTo(Handle object, Layout layout, int number) {
    Strand strand = Shared.node().strand();
    Premises own = of(strand);
    if (own == null || strand.isInSnapshot() || !GuardedFields.mayBe(layout, number)) {
      return;
    }
    GuardedFields.mark(object, layout.label(number));
    Place place = new Place(object.id(), number);
    own.sinceLastWrite.remove(place); // The node judges the write by that read.
    Read relied = own.reliedOn.remove(place);
    if (relied != null) {
      require(strand, relied, object, "An earlier write, which may be saved,");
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
    Set<Integer> asked = new HashSet<>();
    for (Read read : reads) {
      Handle object = read.object.get();
      if (object == null) {
        continue;
      }
      // A shared lock that spans the read and the write is taken for the field's.
      Hold under = read.under.get();
      if (under == null || !strand.holds.all().contains(under)) {
        if (asked.add(Shared.node().stripeOf(object.id()))) {
          Shared.node().freshReads.catchUp(object);
        }
        add(own.reliedOn, read);
      }
      require(strand, read, object, "It");
    }
  }

  private static void require(Strand strand, Read read, Handle object, String write) {
    Layout layout = Layout.of(object);
    String field = layout.label(read.place.number);
    if (Shared.node().freshReads.isOutdated(object, layout.slot(read.place.number), read.seen)
        && GuardedFields.isMarked(object, field)) {
      HeapException refusal = LocalLockCheck.outdated(write, field);
      throw Shared.node().fail(strand, refusal);
    }
  }
}
