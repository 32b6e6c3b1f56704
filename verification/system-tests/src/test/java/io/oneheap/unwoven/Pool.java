package io.oneheap.unwoven;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedTransferQueue;
import org.jspecify.annotations.Nullable;

/** A library's pool, which hands a connection that comes back to the next borrower. */
public final class Pool {
  private final Queue<Object> free = new LinkedTransferQueue<>();

  /** Returns the JDK's own queue, which has no hooks. */
  public static Queue<Object> newQueue() {
    return new ConcurrentLinkedQueue<>();
  }

  public static Runnable newJob() {
    return () -> {};
  }

  public void giveBack(Object connection) {
    free.add(connection);
  }

  public @Nullable Object borrow() {
    return free.poll();
  }
}
