package io.oneheap.runtime.collections.contents;

import io.oneheap.runtime.jvm.JdkInternals;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/**
 * Who on this node last changed a collection. It stands in for the JDK's {@code modCount}, which
 * cannot tell an iterating thread's own changes from those of others. Each change makes a new one,
 * and an atomic body that throws puts back the one before it.
 */
public final class Edits {
  static final Edits NONE = new Edits(0, -1, null, 0);

  /** Rises with each change to the collection, also with one that is then undone. */
  private final long number;

  private final long thread;
  private final Edits lastResize;

  /** How many elements this node has replaced since then. */
  private final long replacements;

  private Edits(long number, long thread, @Nullable Edits lastResize, long replacements) {
    this.number = number;
    this.replacements = replacements;
    this.thread = thread;
    this.lastResize = lastResize == null ? this : lastResize;
  }

  /** Returns the state after this thread has replaced an element. */
  Edits replaced(long next) {
    return new Edits(next, JdkInternals.currentThreadId(), lastResize, replacements + 1);
  }

  /** Returns the state after this thread has added or removed elements. */
  static Edits resized(long next) {
    return new Edits(next, JdkInternals.currentThreadId(), null, 0);
  }

  boolean isByThisThread() {
    return thread == JdkInternals.currentThreadId();
  }

  /** Returns whether the latest step since then is this thread's change, or its undoing of one. */
  public boolean isChangedByThisThreadSince(Edits earlier) {
    return number != earlier.number && (number > earlier.number ? this : earlier).isByThisThread();
  }

  /** Returns whether an addition or removal that {@code earlier} shows has been undone. */
  boolean undoesResizeOf(Edits earlier) {
    return lastResize.number < earlier.lastResize.number;
  }

  /** Returns how many elements this node has replaced or put back since, or 0 if it has resized. */
  public long replacementsSince(Edits earlier) {
    return lastResize == earlier.lastResize ? Math.abs(replacements - earlier.replacements) : 0;
  }

  boolean isResizedByThisThreadSince(Edits earlier) {
    return lastResize.number > earlier.number && lastResize.isByThisThread();
  }

  public void requireNoResizeSince(Edits earlier) {
    if (isResizedByThisThreadSince(earlier)) {
      throw new ConcurrentModificationException();
    }
  }
}
