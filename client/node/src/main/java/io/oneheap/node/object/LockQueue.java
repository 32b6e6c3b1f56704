package io.oneheap.node.object;

import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Lock} that finds the threads which wait for it. It needs the mutex. */
public abstract class LockQueue extends LockWord {
  public final Handle handle;
  final LockTables tables;
  boolean hasQueue;

  LockQueue(Handle handle, LockTables tables) {
    this.handle = handle;
    this.tables = tables;
  }

  public @Nullable Waiter next() {
    return hasQueue ? queue().peek() : null;
  }

  public Iterable<Waiter> waiters() {
    return hasQueue ? queue() : List.of();
  }

  ArrayDeque<Waiter> queue() {
    return tables.queues.get(handle.id());
  }

  public boolean isAwaitedForWriting() {
    return hasQueue && queue().stream().anyMatch(queued -> queued.queuedFor == Mode.WRITE);
  }

  boolean isAmongFirst(int count, Waiter waiter) {
    int left = count;
    for (Waiter queued : waiters()) {
      if (left-- == 0 || queued == waiter) {
        return left >= 0;
      }
    }
    return false;
  }
}
