package io.oneheap.runtime.collections.contents;

import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/**
 * Who on this node last changed a collection. It stands in for the JDK's {@code modCount}, which
 * cannot tell an iterating thread's own changes from those of others. Each change makes a new one.
 */
public final class Edits {
  static final Edits NONE = new Edits(-1, null);

  private final long thread;
  private final Edits lastResize;

  private Edits(long thread, @Nullable Edits lastResize) {
    this.thread = thread;
    this.lastResize = lastResize == null ? this : lastResize;
  }

  /** Returns the state after this thread has replaced an element. */
  Edits replaced() {
    return new Edits(Thread.currentThread().getId(), lastResize);
  }

  /** Returns the state after this thread has added or removed elements. */
  static Edits resized() {
    return new Edits(Thread.currentThread().getId(), null);
  }

  public boolean isByThisThread() {
    return thread == Thread.currentThread().getId();
  }

  boolean isResizedByThisThreadSince(Edits earlier) {
    return lastResize != earlier.lastResize && lastResize.isByThisThread();
  }

  public void requireNoResizeSince(Edits earlier) {
    if (isResizedByThisThreadSince(earlier)) {
      throw new ConcurrentModificationException();
    }
  }
}
