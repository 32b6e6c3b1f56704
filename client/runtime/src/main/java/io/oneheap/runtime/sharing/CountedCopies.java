package io.oneheap.runtime.sharing;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A weak reference to a time or a decimal must last while the program has any copy of it. A copy is
 * <i>counted</i> if it is its {@linkplain StandIns stand-in}, or keeps that alive. This takes a
 * weak entry for each value, so a node stops counting if its program makes no such references.
 * Thread-safe. See journal/bugs/copy-loses-identity-entry.md.
 */
final class CountedCopies {
  /** How many reads and stores a node counts before it has seen a need. */
  private static final int TRIAL_COPIES = 10_000;

  private enum State {
    ON_TRIAL,
    /** The trial ended with no such reference. */
    STOPPED,
    /** A reference was made during the trial, so all copies are counted. */
    ALWAYS,
    /** A reference was made after it. The program may have copies that were not counted. */
    RESUMED
  }

  private static final AtomicReference<State> STATE = new AtomicReference<>(State.ON_TRIAL);
  private static final AtomicInteger TRIED = new AtomicInteger();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  /** Not a table by identity, since the copies of a value all have one hash. */
  private static final Set<Keeper> KEEPERS = ConcurrentHashMap.newKeySet();

  /** Keeps a stand-in alive for as long as its referent is. */
  private static final class Keeper extends WeakReference<Object> {
    @SuppressWarnings("UnusedVariable")
    private final Object standIn;

    Keeper(Object referent, Object standIn) {
      super(referent, COLLECTED);
      this.standIn = standIn;
    }
  }

  private CountedCopies() {}

  /** Returns what a program gets for a marked time, or a decimal that carries its number. */
  static Object read(Object copy) {
    if (!counts(copy)) {
      return copy;
    }
    Object standIn = StandIns.monitorOf(copy);
    if (DecimalNumbers.isCarriedBy(copy) || HeapBoxes.isReplaceable(standIn)) {
      return standIn;
    }
    keep(copy, standIn);
    return copy;
  }

  /** Takes an instance that now counts as such a copy, and that no other may replace. */
  static void add(Object copy) {
    if (counts(copy)) {
      keep(copy, StandIns.monitorOf(copy));
    }
  }

  /** Hears of a new reference. If some copy may be uncounted, it is never cleared. */
  static void watch(Reference<?> reference, Object standIn) {
    State state =
        STATE.updateAndGet(
            was ->
                was == State.ON_TRIAL ? State.ALWAYS : was == State.STOPPED ? State.RESUMED : was);
    if (state == State.RESUMED
        && (HeapBoxes.isTime(standIn) || DecimalNumbers.mayHaveUncountedCopy(standIn))) {
      keep(reference, standIn);
    }
  }

  /** Lets go of the stand-ins whose copies are gone. */
  static void sweep() {
    while (COLLECTED.poll() instanceof Keeper gone) {
      KEEPERS.remove(gone);
    }
  }

  private static boolean counts(Object copy) {
    State state = STATE.get();
    if (state == State.STOPPED) {
      DecimalNumbers.noteUncounted(copy);
      return STATE.get() != State.STOPPED; // The first reference may have missed that note.
    }
    if (state == State.ON_TRIAL && TRIED.incrementAndGet() >= TRIAL_COPIES) {
      STATE.compareAndSet(State.ON_TRIAL, State.STOPPED);
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private static void keep(Object keeper, Object standIn) {
    if (keeper != standIn) {
      sweep();
      KEEPERS.add(new Keeper(keeper, standIn));
    }
  }
}
