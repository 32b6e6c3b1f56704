package io.oneheap.node.engine.delegation;

import io.oneheap.node.object.Waiter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The log lines of shipped sections that no caller is left to print: its node is gone, or it has
 * stopped waiting for the outcome. One thread of the node's own takes them from here, in order.
 */
public final class StrayLines {
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();

  /** That thread, while it waits for lines. */
  private @Nullable Waiter idle;

  void add(Runnable lines) {
    queue.add(lines);
    if (idle != null) {
      idle.wake();
      idle = null;
    }
  }

  /** Returns what prints the next section's lines, or null if the thread must wait. */
  public @Nullable Runnable next(Waiter thread) {
    idle = queue.isEmpty() ? thread : null;
    return queue.poll();
  }

  public boolean areAllPrinted() {
    return idle != null;
  }
}
