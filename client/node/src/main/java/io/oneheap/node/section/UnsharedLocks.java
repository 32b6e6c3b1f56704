package io.oneheap.node.section;

import io.oneheap.node.object.ThreadIds;
import io.oneheap.protocol.OutOfLine;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The monitors and explicit locks of unshared objects that one thread holds. Only that thread
 * changes this. Another may look, and then may be a little behind.
 */
public final class UnsharedLocks {
  /** A lock that does not count its own holds here. */
  public interface Held {
    Object lock();

    /** Returns whether another thread has left it for this one. Any thread may ask. */
    boolean isLeft();
  }

  /** Other threads follow only {@link #outer}, which a link keeps after its removal. */
  private static final class Chain {
    final Held held;
    volatile @Nullable Chain outer;
    @Nullable Chain inner;

    Chain(Held held, @Nullable Chain outer) {
      this.held = held;
      this.outer = outer;
    }
  }

  /** An executor with one thread keeps its tasks apart, as a lock around each would. */
  private enum SoleThread implements Held {
    LOCK;

    @Override
    public Object lock() {
      return this;
    }

    @Override
    public boolean isLeft() {
      return false;
    }
  }

  private static final ThreadLocal<UnsharedLocks> CURRENT =
      ThreadLocal.withInitial(UnsharedLocks::new);

  // Woven code ends a static synchronized method by clearing this, as it ends a call.
  private final boolean[] inClass = {false};

  /** What to run, once, when the thread has left them all. Any thread may set it. */
  public volatile @Nullable Runnable whenLeft;

  /** Not the thread itself, which this may outlive, and would keep from being collected. */
  private final long ownerId = ThreadIds.current();

  private int count;
  private @Nullable Chain others;
  private final IdentityHashMap<Object, Chain> byLock = new IdentityHashMap<>(2);

  /** The first queue that the task of {@link #runAlone} has waited at. */
  private @Nullable Object jobs;

  /** Numbers the stretches for which the thread has held one with no break. */
  long stretch;

  /** Those of the strand that the thread has now. */
  @Nullable NotedReads noted;

  // What this thread has lent or borrowed, and in which of its own stretches.
  private @Nullable LentLocks lent;
  private @Nullable Reader reader;
  private long lentIn;

  public static UnsharedLocks current() {
    return CURRENT.get();
  }

  /** Runs the task of an executor that has one thread. */
  public void runAlone(Runnable task) {
    took(SoleThread.LOCK);
    try {
      task.run();
    } finally {
      jobs = null;
      left(SoleThread.LOCK);
    }
  }

  /**
   * Precedes a wait for a queue's next element. An executor's task that comes back to the first
   * queue that it waited at is a worker's loop, and each of its jobs counts as a task.
   */
  public void awaitsNextOf(Object queue) {
    if (!isOnlyExecutor()) {
      return;
    } else if (jobs == null) {
      jobs = queue;
    } else if (jobs == queue) {
      waits();
    }
  }

  public long stretch() {
    return stretch;
  }

  /** Tells whether the thread has no lock but that of {@link #runAlone}. */
  public boolean isOnlyExecutor() {
    Chain only = others;
    return !inClass[0]
        && count == 0
        && only != null
        && only.held == SoleThread.LOCK
        && countOthers() == 1;
  }

  @Nullable LentLocks lent() {
    return lentIn == stretch ? lent : null;
  }

  void lent(LentLocks locks, Reader own) {
    lent = locks;
    reader = own;
    lentIn = stretch;
  }

  /** Returns where the reads of this stretch go. */
  Reader reader() {
    return lent() == null || reader == null ? new Reader() : reader;
  }

  /** Returns what the thread has seen so far, or null if it has neither lent nor borrowed. */
  Reader.@Nullable Loan report() {
    LentLocks locks = lent();
    return locks == null || locks.isLeft() ? null : reader().lend(locks);
  }

  /** Passes the thread's reads on to those under the same locks that wait at a synchronizer. */
  public void tell(Object synchronizer) {
    Reader.Loan loan = report();
    if (loan != null) {
      loan.locks().leaveAt(synchronizer, loan);
    }
  }

  public void hear(Object synchronizer) {
    LentLocks locks = lent();
    if (locks != null && !locks.isLeft()) {
      List<Reader.Loan> loans = locks.leftAt(synchronizer);
      for (int i = loans.size() - 1; i >= 0; i--) { // The latest matter most.
        reader().takeUp(loans.get(i).from(), loans.get(i).step());
      }
    }
  }

  /** Follows a task that runs as part of the thread's own work, such as a coroutine's next step. */
  public void takeUp(Reader.Loan loan) {
    if (lent() == loan.locks() && !reader().isLentBy(loan.from())) {
      reader().takeUp(loan.from(), loan.step());
    }
  }

  /** Begins a task. Returns false if the thread has locks of its own, or those are left. */
  public boolean borrow(Reader.Loan loan, @Nullable BooleanSupplier hasEnded) {
    if (any() || loan.locks().isLeft()) {
      return false;
    }
    took(loan.locks());
    lent(loan.locks(), new Reader(loan, hasEnded));
    return true;
  }

  /** Ends that task. */
  public void giveBack() {
    if (lent != null) {
      left(lent);
      lent = null;
      reader = null;
    }
  }

  public boolean any() {
    return inClass[0] || count > 0 || (others != null && countOthers() > 0);
  }

  /** Counts the monitors among them. Those of classes count as one. */
  public int monitors() {
    return count + (inClass[0] ? 1 : 0);
  }

  /** Counts up to two. */
  @OutOfLine
  private int countOthers() {
    if (ThreadIds.current() == ownerId) {
      dropLeft();
    }
    int held = 0;
    for (Chain each = others; each != null && held < 2; each = each.outer) {
      held += each.held.isLeft() ? 0 : 1;
    }
    return held;
  }

  public void took(Held held) {
    left(held.lock());
    beginIfOutermost();
    Chain link = new Chain(held, others);
    if (others != null) {
      others.inner = link;
    }
    others = link;
    byLock.put(held.lock(), link);
  }

  /** Returns whether the thread has taken this lock. */
  public boolean left(Object lock) {
    Chain found = others == null ? null : byLock.get(lock);
    if (found != null) {
      remove(found);
    }
    dropLeft();
    tellIfAllLeft();
    return found != null;
  }

  /** Drops the innermost locks that are left. The rest go once they are innermost. */
  private void dropLeft() {
    while (others != null && others.held.isLeft()) {
      remove(others);
    }
  }

  private void remove(Chain link) {
    byLock.remove(link.held.lock());
    Chain outer = link.outer;
    if (outer != null) {
      outer.inner = link.inner;
    }
    if (link.inner == null) {
      others = outer;
    } else {
      link.inner.outer = outer;
    }
  }

  public void entered() {
    beginIfOutermost();
    count++;
  }

  public void exited() {
    count--;
    tellIfAllLeft();
  }

  private void tellIfAllLeft() {
    Runnable listener = whenLeft;
    if (listener != null && !any()) {
      whenLeft = null;
      listener.run();
    }
  }

  /** Returns the flag to clear when the method ends, or null if an outer one has it. */
  public boolean @Nullable [] enteredClass() {
    if (inClass[0]) {
      return null;
    }
    beginIfOutermost();
    inClass[0] = true;
    return inClass;
  }

  /** Notes a wait, which lets other threads in. */
  public void waits() {
    stretch++;
  }

  /** Does {@link #waits}, unless a second lock still keeps other threads out. */
  public void waitsUnderPlainLock() {
    if (!inClass[0] && count == 0 && countOthers() == 1) {
      waits();
    }
  }

  private void beginIfOutermost() {
    if (!any()) {
      if (noted != null) {
        noted.last = 0;
      }
      stretch++;
      lent = null;
      reader = null;
    }
  }
}
