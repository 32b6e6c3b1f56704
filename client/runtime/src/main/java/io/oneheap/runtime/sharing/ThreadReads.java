package io.oneheap.runtime.sharing;

import io.oneheap.node.section.NotedReads;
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
    NotedReads noted = strand.reads.noted;
    if (current() != noted) {
      strand.reads.early.locks = ThreadLocks.current();
      noted.threadId = JdkInternals.currentThreadId();
      if (!isUsed) {
        isUsed = true;
      }
      OWN.set(noted);
      BY_THREAD[placeOf(noted.threadId)] = noted;
    }
  }

  private static int placeOf(long threadId) {
    return (int) threadId & (BY_THREAD.length - 1);
  }
}
