package io.oneheap.node.section;

import io.oneheap.node.section.SeenPlaces.Note;
import io.oneheap.node.section.SeenValues.Seen;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The holder of an unshared lock, or one task that has borrowed it, with the reads that its writes
 * may rest on. Those are its own, its lender's from before the hand-over, and those of the tasks
 * that it has waited for. Thread-safe: it never holds two readers' monitors.
 */
public final class Reader {
  /** A longer line of tasks starts again from the holder, so that it keeps no more than this. */
  private static final int MAX_DEPTH = 64;

  private static final int MAX_RUNNING = 256;

  /** How many notes a task takes from others than its own tasks. Each would else copy them all. */
  private static final int MAX_FROM_OTHERS = 16;

  private static final int MAX_CORRECTIONS = 1 << 10;

  private static final long NOW = Long.MAX_VALUE;

  /** What a reader had seen when it handed something over. */
  public record Loan(LentLocks locks, Reader from, long step) {}

  private record Running(Reader task, BooleanSupplier hasEnded) {}

  private record Place(long id, long place) {}

  final SeenPlaces places = new SeenPlaces();

  /** Null for the holder. */
  private final @Nullable Loan loan;

  private final int depth;
  private int othersLeft = MAX_FROM_OTHERS;

  /** The latest tasks whose end has no hook, and so is looked for. */
  private volatile @Nullable Deque<Running> running;

  /** The last of this reader's steps that each other reader has taken up. */
  private @Nullable Map<Reader, Long> told;

  /**
   * Where this reader has seen another value than its lenders. Those notes are always passed on.
   */
  private volatile @Nullable Set<Place> corrections;

  Reader() {
    loan = null;
    depth = 0;
  }

  /** Begins a task. Its lender counts as having waited for it once {@code hasEnded} holds. */
  Reader(Loan given, @Nullable BooleanSupplier hasEnded) {
    Loan kept = given;
    while (given.from.depth >= MAX_DEPTH && kept.from.loan != null) {
      kept = kept.from.loan;
    }
    loan = kept;
    depth = kept.from.depth + 1;
    if (hasEnded != null) {
      kept.from.watch(new Running(this, hasEnded));
    }
  }

  private synchronized void watch(Running task) {
    Deque<Running> all = running == null ? new ArrayDeque<>(2) : running;
    if (all.size() == MAX_RUNNING) {
      all.removeFirst();
    }
    all.add(task);
    running = all;
  }

  private void joinEnded() {
    if (running != null) {
      for (Reader task : takeEnded()) {
        task.joinEnded();
        takeUp(task, task.places.endStep());
      }
    }
  }

  private synchronized List<Reader> takeEnded() {
    List<Reader> ended = new ArrayList<>(0);
    Deque<Running> all = running;
    if (all != null) {
      all.removeIf(each -> each.hasEnded.getAsBoolean() && ended.add(each.task));
      running = all.isEmpty() ? null : all;
    }
    return ended;
  }

  Loan lend(LentLocks locks) {
    joinEnded();
    return new Loan(locks, this, places.endStep());
  }

  boolean isLentBy(Reader other) {
    return loan != null && loan.from == other;
  }

  private boolean descendsFrom(Reader other) {
    Loan from = loan;
    while (from != null && from.from != other) {
      from = from.from.loan;
    }
    return from != null;
  }

  /** Takes up another's reads. None replaces a read of its own, which it may still be using. */
  void takeUp(Reader other, long lastStep) {
    boolean isOwnTask = other.descendsFrom(this);
    if (other == this) {
      return;
    } else if (isOwnTask || othersLeft > 0) {
      copyNotes(other, lastStep, isOwnTask);
    }
    if (!isOwnTask && other.corrections != null) {
      other.corrections().forEach(at -> correct(at, other.places.get(at.id, at.place, lastStep)));
    }
  }

  private void copyNotes(Reader other, long lastStep, boolean isOwnTask) {
    // What the holder has lent need not be copied. A task's reads must be, to get back to the
    // holder.
    long lent = loan != null && loan.from == other && other.loan == null ? loan.step : 0;
    long after = Math.max(other.tell(this, lastStep), lent);
    List<SeenPlaces.Entry> entries =
        other.places.between(after, lastStep, isOwnTask ? Integer.MAX_VALUE : othersLeft);
    othersLeft -= isOwnTask ? 0 : Math.max(1, entries.size());
    Collections.reverse(entries);
    for (SeenPlaces.Entry entry : entries) {
      Note own = places.get(entry.id(), entry.place(), NOW);
      if (own == null || own.seen() == null || gives(own, own.seen(), entry.seen())) {
        note(entry.id(), entry.place(), entry.seen(), false);
      }
    }
  }

  /**
   * Replaces an older note, such as a lender's, with the fresh read that this one has waited for.
   */
  private void correct(Place at, @Nullable Note fresh) {
    Note own = places.get(at.id, at.place, NOW);
    Note known = own != null ? own : lentNote(at.id, at.place);
    if (fresh != null
        && known != null
        && known.seen() != null
        && (own == null || !own.isOwnRead())
        && isAsNew(fresh.seen(), known.seen())) {
      note(at.id, at.place, fresh.seen(), false);
    }
  }

  private void note(long id, long place, @Nullable Seen seen, boolean isRead) {
    places.put(id, place, seen, isRead);
    Note lent = lentNote(id, place);
    Seen old = lent == null ? null : lent.seen();
    if (old != null && (seen == null || !old.admits(seen.least()) || !old.admits(seen.most()))) {
      addCorrection(new Place(id, place));
    }
  }

  private synchronized void addCorrection(Place at) {
    Set<Place> all = corrections == null ? new HashSet<>(2) : corrections;
    if (all.size() < MAX_CORRECTIONS) {
      all.add(at);
    }
    corrections = all;
  }

  private synchronized List<Place> corrections() {
    Set<Place> all = corrections;
    return all == null ? List.of() : List.copyOf(all);
  }

  private static boolean gives(Note own, Seen ownSeen, @Nullable Seen others) {
    return !own.isOwnRead() && isAsNew(others, ownSeen);
  }

  private static boolean isAsNew(@Nullable Seen others, Seen known) {
    return others == null || others.time() >= known.time();
  }

  private synchronized long tell(Reader hearer, long lastStep) {
    told = told == null ? new WeakHashMap<>(2) : told;
    long before = told.getOrDefault(hearer, 0L);
    told.put(hearer, Math.max(before, lastStep));
    return before;
  }

  void put(long id, long place, @Nullable Seen seen, boolean isRead) {
    note(id, place, seen, isRead);
    if (loan != null) {
      loan.locks.noteRead(id);
    }
  }

  @Nullable Seen get(long id, long place) {
    joinEnded();
    Note own = places.get(id, place, NOW);
    Note note = own != null ? own : lentNote(id, place);
    return note == null ? null : note.seen();
  }

  private @Nullable Note lentNote(long id, long place) {
    Note note = null;
    for (Loan from = loan; note == null && from != null; from = from.from.loan) {
      note = from.from.places.get(id, place, from.step);
    }
    return note;
  }

  @Nullable Seen getOwn(long id, long place) {
    Note note = places.get(id, place, NOW);
    return note == null ? null : note.seen();
  }

  /** Precedes a write, after which what the lenders saw there is out of date. */
  void writes(long id, long place, Seen seen) {
    forget(id, place);
    put(id, place, seen, false);
  }

  void forget(long id) {
    joinEnded();
    places.forget(id);
    for (Loan from = loan; from != null; from = from.from.loan) {
      from.from.places.forget(id);
    }
  }

  void forget(long id, long place) {
    joinEnded();
    places.forget(id, place);
    for (Loan from = loan; from != null; from = from.from.loan) {
      from.from.places.forget(id, place);
    }
  }
}
