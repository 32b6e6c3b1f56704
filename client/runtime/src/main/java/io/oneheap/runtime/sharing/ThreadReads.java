package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.NotedReads;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Rendering;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.JdkInternals;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current thread's {@link NotedReads} in a third of the instructions that a {@link
 * ThreadLocal} takes. Threads whose ids collide overwrite each other. Not for programs.
 */
public final class ThreadReads {
  private static final @Nullable NotedReads[] BY_THREAD = new NotedReads[1 << 12];

  private static final ThreadLocal<@Nullable NotedReads> OWN = new ThreadLocal<>();

  /** Woven code may run before the agent is ready. A thread needs to see only its own write. */
  private static boolean isUsed;

  private ThreadReads() {}

  /** Returns null only if the thread has no strand, and makes it none. */
  static @Nullable NotedReads ifAny() {
    if (!isUsed) {
      return null;
    }
    long threadId = JdkInternals.currentThreadId();
    NotedReads noted = BY_THREAD[placeOf(threadId)];
    return noted == null || noted.threadId == threadId ? noted : OWN.get();
  }

  /** Returns null if the thread must ask its strand, and should then call {@link #use}. */
  public static @Nullable NotedReads current() {
    long threadId = JdkInternals.currentThreadId();
    NotedReads noted = BY_THREAD[placeOf(threadId)];
    return noted != null && noted.threadId == threadId ? noted : null;
  }

  /** Notes that a strand is the current thread's. */
  public static void use(Strand strand) {
    NotedReads noted = strand.notedReads();
    if (current() != noted) {
      noted.moveTo(JdkInternals.currentThreadId(), ThreadLocks.current());
      if (!isUsed) {
        isUsed = true;
      }
      OWN.set(noted);
      BY_THREAD[placeOf(noted.threadId)] = noted;
    }
  }

  /** Returns the view of the current thread, for a read that its notes could not serve. */
  public static ReadView view() {
    Strand strand = Shared.node().strand();
    use(strand);
    return strand.readView();
  }

  public static Rendering rendering() {
    return Shared.node().strand().notedReads().rendering();
  }

  /** Returns the version of an object, if the thread may read that with nothing to note. */
  public static @Nullable Slots again(Handle handle) {
    NotedReads noted = current();
    Slots version = handle.clean();
    if (version == null || noted == null || !noted.showsAgain(handle)) {
      return null;
    }
    noted.readValue(version);
    return version;
  }

  /** Returns false if the thread is known to hold no unshared lock. */
  static boolean mayHoldUnsharedLock() {
    NotedReads noted = current();
    return noted == null || noted.holdsUnsharedLock();
  }

  private static int placeOf(long threadId) {
    return (int) threadId & (BY_THREAD.length - 1);
  }
}
