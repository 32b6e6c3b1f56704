package io.oneheap.node.object;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's log lines in the order of the lock that they were written under.
 *
 * <p>A shipped section's caller prints its lines once it has the answer. Answers come in the lock's
 * order, so their callers line up as they come, and print in turn. No other thread of this node
 * enters the lock until they are done. A caller also lines up at each lock that its section took
 * inside. It joins all its lines at once, so no two callers wait for each other.
 */
public final class OutputTurn {
  private final Waiter caller;
  private final LockTables tables;
  private final Consumer<Lock> afterLast;
  private final List<Handle> locks = new ArrayList<>(1);

  /** The caller's thread, once its turn has come. */
  private volatile @Nullable Thread printer;

  private boolean hasEnded;

  /** Joins the line of the section's own lock. */
  public OutputTurn(Waiter caller, Handle handle, LockTables tables, Consumer<Lock> afterLast) {
    this.caller = caller;
    this.tables = tables;
    this.afterLast = afterLast;
    join(handle);
  }

  /** Joins a lock's line, unless the caller is in it. */
  public void join(Handle handle) {
    if (locks.contains(handle)) {
      return;
    }
    locks.add(handle);
    tables.printers.computeIfAbsent(handle.id(), any -> new ArrayDeque<>()).add(caller);
    Lock lock = handle.lock;
    if (lock != null) {
      lock.closeLane();
    }
  }

  /** Joins a lock's line only if others are in it. */
  public void follow(Handle handle) {
    if (tables.firstPrinterOf(handle) != null) {
      join(handle);
    }
  }

  /** Returns whether the caller may print. If not, it is woken when it may. */
  public boolean isDue() {
    return locks.stream().allMatch(handle -> tables.firstPrinterOf(handle) == caller);
  }

  public void begin() {
    printer = Thread.currentThread();
  }

  /** Returns whether the caller has begun to print, and waits for another thread. */
  public boolean isBlocked() {
    Thread thread = printer;
    return thread != null && thread.getState() != Thread.State.RUNNABLE;
  }

  public void end() {
    locks.forEach(this::leave);
    hasEnded = true;
  }

  public boolean hasEnded() {
    return hasEnded;
  }

  private void leave(Handle handle) {
    ArrayDeque<Waiter> line = tables.printers.get(handle.id());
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
