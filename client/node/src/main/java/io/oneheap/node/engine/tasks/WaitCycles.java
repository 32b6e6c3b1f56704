package io.oneheap.node.engine.tasks;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.ThreadIds;
import io.oneheap.node.section.DraftWait;
import io.oneheap.node.section.Strand;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out whether a read that waited for a block would deadlock with it. */
final class WaitCycles {
  private WaitCycles() {}

  /**
   * Returns the other waiting reads through which the writer waits for the reader, or null if it is
   * not seen to. The last writer of the chain may want a lock that the reader holds.
   */
  static @Nullable List<DraftWait> find(Strand reader, Strand writer) {
    List<DraftWait> chain = new ArrayList<>(0);
    for (Strand next = writer; !needs(next, reader); ) {
      DraftWait wait = next.draftWait;
      if (wait == null
          || wait.blockedBy == null
          || !wait.blockedBy.isOpen()
          || chain.contains(wait)) {
        return null;
      }
      chain.add(wait);
      next = wait.blockedBy.writer;
    }
    return chain;
  }

  private static boolean needs(Strand writer, Strand reader) {
    Handle lock = writer.waiter.awaitsLock() ? writer.waiter.awaited : null;
    return writer == reader
        || (writer.thread != null && writer.thread == reader.thread)
        || (lock != null && reader.holds.on(lock) != null)
        || (reader.reads.early.locks.any() && wantsLockOf(reader.thread, writer.thread));
  }

  private static boolean wantsLockOf(@Nullable Thread owner, @Nullable Thread thread) {
    if (owner == null || thread == null) {
      return false;
    }
    Thread.State state = thread.getState();
    // Without that module, or for a virtual thread, the wait ends only at its limit.
    return (state == Thread.State.BLOCKED || state == Thread.State.WAITING)
        && ModuleLayer.boot().findModule("java.management").isPresent()
        && Monitors.ownerWantedBy(thread) == Monitors.asOwner(owner);
  }

  /** A class of its own, so that it is loaded only where its module is. */
  private static final class Monitors {
    static long ownerWantedBy(Thread thread) {
      ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(ThreadIds.of(thread));
      return info == null ? -1 : info.getLockOwnerId();
    }

    /** Before JDK 19, a {@link ThreadInfo} has whatever the owner's own {@code getId} returns. */
    static long asOwner(Thread thread) {
      return Runtime.version().feature() < 19 ? thread.getId() : ThreadIds.of(thread);
    }
  }
}
