package io.oneheap.node.object;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Keeps this node's log lines in the order of the lock that they were written under.
 *
 * <p>A shipped section's caller prints its lines once it has the answer. Answers come in the lock's
 * order, so their callers line up as they come, and print in turn. No other thread of this node
 * enters the lock until they are done.
 */
public final class OutputTurn {
  private final Waiter caller;
  private final Handle handle;
  private final LockTables tables;
  private final Consumer<Lock> afterLast;
  private final ArrayDeque<Waiter> line;

  /** Joins the line. */
  public OutputTurn(Waiter caller, Handle handle, LockTables tables, Consumer<Lock> afterLast) {
    this.caller = caller;
    this.handle = handle;
    this.tables = tables;
    this.afterLast = afterLast;
    line = tables.printers.computeIfAbsent(handle.id(), any -> new ArrayDeque<>());
    line.add(caller);
    Lock lock = handle.lock;
    if (lock != null) {
      lock.closeLane();
    }
  }

  /** Returns whether the caller may print. If not, it is woken when it may. */
  public boolean isDue() {
    return line.peek() == caller;
  }

  public void end() {
    line.remove(caller);
    if (!line.isEmpty()) {
      line.element().wake();
      return;
    }
    tables.printers.remove(handle.id());
    Lock lock = handle.lock;
    if (lock != null) {
      afterLast.accept(lock);
    }
  }
}
