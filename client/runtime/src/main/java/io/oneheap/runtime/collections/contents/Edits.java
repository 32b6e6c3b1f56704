package io.oneheap.runtime.collections.contents;

import io.oneheap.runtime.jvm.JdkInternals;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/**
 * Who on this node last changed a collection. It stands in for the JDK's {@code modCount}, which
 * cannot tell an iterating thread's own changes from those of others. Each change makes a new one.
 */
public final class Edits {
  static final Edits NONE = new Edits(-1, null, 0);

  private final long thread;
  private final Edits lastResize;

  /** How many elements this node has replaced since then. */
  private final long replacements;

  private Edits(long thread, @Nullable Edits lastResize, long replacements) {
    this.replacements = replacements;
    this.thread = thread;
    this.lastResize = lastResize == null ? this : lastResize;
  }

  /** Returns the state after this thread has replaced an element. */
  Edits replaced() {
    return new Edits(JdkInternals.currentThreadId(), lastResize, replacements + 1);
  }

  /** Returns the state after this thread has added or removed elements. */
  static Edits resized() {
    return new Edits(JdkInternals.currentThreadId(), null, 0);
  }

  public boolean isByThisThread() {
    return thread == JdkInternals.currentThreadId();
  }

  /** Returns how many elements this node has replaced since, or 0 if it has also resized. */
  public long replacementsSince(Edits earlier) {
    return lastResize == earlier.lastResize ? replacements - earlier.replacements : 0;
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
