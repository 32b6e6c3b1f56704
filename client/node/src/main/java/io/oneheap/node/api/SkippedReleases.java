package io.oneheap.node.api;

import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.section.MonitorBlock;
import io.oneheap.node.section.Strand;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the node leave if the JVM has ended a {@link MonitorBlock} without its release. That takes
 * an {@link OutOfMemoryError}, before which the JVM clears every soft reference. So blocks are
 * looked at only after that. Thread-safe.
 */
public final class SkippedReleases {
  /** A thread is between a block's shared lock and its real monitor for far less than this. */
  private static final int LOOKS = 20;

  private static final long LOOK_NANOS = 100_000_000;

  private final CoreRunner runner;

  /** Made ahead, since there may be no memory when it is needed. */
  private final Error cause =
      new OutOfMemoryError("the JVM ended a synchronized block without releasing its shared lock");

  private volatile SoftReference<Object> reserve = new SoftReference<>(new Object());
  private volatile boolean wasShort;

  SkippedReleases(CoreRunner runner) {
    this.runner = runner;
  }

  /** Throws rather than let a thread nest a block in one that has ended, where none would save. */
  public void beforeBlock(Strand strand) {
    MonitorBlock outer = strand.holds.innermostBlock;
    if (outer != null && (reserve.refersTo(null) || wasShort) && !Thread.holdsLock(outer)) {
      throw found();
    }
  }

  /** Leaves the heap, and returns what to throw. */
  public Error found() {
    runner.breakdown().cause(cause);
    return cause;
  }

  /** Returns whether memory has been short since the last call. One thread calls it, regularly. */
  boolean noticeShortage() {
    boolean isShort = reserve.get() == null; // Using it keeps the JVM from clearing it for its age.
    if (isShort) {
      wasShort = true;
      reserve = new SoftReference<>(new Object());
    }
    return isShort;
  }

  /** Watches the blocks that these strands are in, until each ends. */
  void watch(List<Strand> strands) {
    for (Strand strand : strands) {
      for (MonitorBlock open = strand.holds.innermostBlock; open != null; open = open.outer()) {
        MonitorBlock block = open;
        if (!block.isWatched) {
          block.isWatched = true;
          runner.startThread("oneheap-block-watcher", () -> awaitEnd(block));
        }
      }
    }
  }

  private void awaitEnd(MonitorBlock block) {
    for (int look = 0; look < LOOKS; look++) {
      synchronized (block) {
        if (!block.isOpen()) {
          return;
        }
      }
      LockSupport.parkNanos(LOOK_NANOS);
    }
    runner.breakdown().cause(cause);
  }
}
