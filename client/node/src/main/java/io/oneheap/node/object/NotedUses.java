package io.oneheap.node.object;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cache of the first read of each {@link Handle#watched watched} handle, with no lock.
 *
 * <p>Only the choice of what to evict rests on this, never what a thread may read. So threads that
 * race may note one use twice, and an error may lose one. A handle gets here about once each time
 * that it is watched, which bounds the queue.
 */
public final class NotedUses {
  private final Queue<Handle> used = new ConcurrentLinkedQueue<>();
  private final Queue<Handle> grown = new ConcurrentLinkedQueue<>();

  /** Any thread may call this. */
  public void note(Handle handle) {
    if (handle.watched) {
      noteOutOfLine(handle);
    }
  }

  private void noteOutOfLine(Handle handle) {
    handle.watched = false;
    used.add(handle);
  }

  public @Nullable Handle next() {
    return used.poll();
  }

  /** Has the cache weigh a handle again, now that it has an instance. Any thread may call this. */
  public void noteGrowth(Handle handle) {
    grown.add(handle);
  }

  public @Nullable Handle nextGrown() {
    return grown.poll();
  }
}
