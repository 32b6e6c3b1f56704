package io.oneheap.node.section;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * One stretch of a thread's unshared locks, as the tasks that it has handed over meanwhile hold it.
 * The thread may be waiting for them, so their writes are checked as its own are, until it lets go.
 */
public final class LentLocks implements UnsharedLocks.Held {
  private static final int MAX_READ = 3 * ReadList.MAX_OBJECTS;

  /** One synchronizer passes on the reads of this many tasks. */
  private static final int MAX_TELLERS = 256;

  /** Has the node date changes for these reads, also while no reader is at work. */
  final EarlyReads keeper = new EarlyReads();

  private final long stretch;

  /** The objects that the tasks have read, with the latest last. */
  private final LongLinkedOpenHashSet read = new LongLinkedOpenHashSet(0);

  private final TaskTable<List<Reader.Loan>> atSignals = new TaskTable<>();

  LentLocks(UnsharedLocks owner) {
    keeper.kept = this;
    keeper.locks = owner;
    stretch = owner.stretch;
  }

  /** Follows the first read of any of those threads. Call it under the node's mutex. */
  EarlyReads keeperFrom(long now) {
    if (!keeper.isListed) {
      keeper.begin(now, stretch, new Reader());
    }
    return keeper;
  }

  void leaveAt(Object synchronizer, Reader.Loan loan) {
    atSignals.merge(synchronizer, List.of(loan), (earlier, later) -> with(earlier, loan));
  }

  private static List<Reader.Loan> with(List<Reader.Loan> earlier, Reader.Loan loan) {
    List<Reader.Loan> all = new ArrayList<>(earlier);
    all.removeIf(each -> each.from() == loan.from());
    if (all.size() == MAX_TELLERS) {
      all.remove(0);
    }
    all.add(loan);
    return all;
  }

  List<Reader.Loan> leftAt(Object synchronizer) {
    List<Reader.Loan> loans = atSignals.get(synchronizer);
    return loans == null ? List.of() : loans;
  }

  synchronized void noteRead(long id) {
    if (read.addAndMoveToLast(id) && read.size() > MAX_READ) {
      read.removeFirstLong();
    }
  }

  synchronized void addIdsTo(LongSet all) {
    all.addAll(read);
  }

  @Override
  public Object lock() {
    return this;
  }

  @Override
  public boolean isLeft() {
    return keeper.locks.stretch != stretch || !keeper.locks.any();
  }
}
