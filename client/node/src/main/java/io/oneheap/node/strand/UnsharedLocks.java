package io.oneheap.node.strand;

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

  private record Chain(Held held, @Nullable Chain outer) {}

  private static final ThreadLocal<UnsharedLocks> CURRENT =
      ThreadLocal.withInitial(UnsharedLocks::new);

  // Woven code ends a static synchronized method by clearing this, as it ends a call.
  private final boolean[] inClass = {false};

  private int count;
  private @Nullable Chain others;

  /** Numbers the stretches for which the thread has held one with no break. */
  long stretch;

  // What this thread has lent or borrowed, and in which of its own stretches.
  private @Nullable LentLocks lent;
  private long lentIn;

  public static UnsharedLocks current() {
    return CURRENT.get();
  }

  @Nullable LentLocks lent() {
    return lentIn == stretch ? lent : null;
  }

  void lent(LentLocks locks) {
    lent = locks;
    lentIn = stretch;
  }

  /** Begins a task. Returns false if the thread has locks of its own, or those are left. */
  public boolean borrow(LentLocks locks) {
    if (any() || locks.isLeft()) {
      return false;
    }
    took(locks);
    lent(locks);
    return true;
  }

  /** Ends that task. */
  public void giveBack() {
    if (lent != null) {
      left(lent);
      lent = null;
    }
  }

  public boolean any() {
    return inClass[0] || count > 0 || (others != null && countOthers() > 0);
  }

  private int countOthers() {
    int held = 0;
    for (Chain each = others; each != null; each = each.outer) {
      held += each.held.isLeft() ? 0 : 1;
    }
    return held;
  }

  public void took(Held held) {
    left(held.lock());
    beginIfOutermost();
    others = new Chain(held, others);
  }

  /** Returns whether the thread has taken this lock. It also drops those that others have left. */
  public boolean left(Object lock) {
    boolean found = false;
    Chain rest = null;
    for (Chain each = others; each != null; each = each.outer) {
      found |= each.held.lock() == lock;
      if (each.held.lock() != lock && !each.held.isLeft()) {
        rest = new Chain(each.held, rest);
      }
    }
    others = rest;
    return found;
  }

  public void entered() {
    beginIfOutermost();
    count++;
  }

  public void exited() {
    count--;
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
      stretch++;
      lent = null;
    }
  }
}
