package io.oneheap.runtime.jvm;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.NodeThread;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work on the heap that must be no part of its caller's section, batch or snapshot. Woven code goes
 * by the current thread, so the work gets a thread of its own. The JDK's futures would make it a
 * task of the caller.
 */
public final class Apart<T> implements Runnable {
  private final Supplier<T> work;
  private @Nullable T result;
  private @Nullable Throwable failure;

  private Apart(Supplier<T> work) {
    this.work = work;
  }

  public static <T> T call(Supplier<T> work) {
    return start(work).await();
  }

  public static <T> Apart<T> start(Supplier<T> work) {
    Apart<T> apart = new Apart<>(work);
    new NodeThread(apart, "oneheap-apart").start();
    return apart;
  }

  @Override
  public void run() {
    try {
      end(work.get(), null);
    } catch (RuntimeException | Error e) {
      end(null, e);
    }
  }

  private synchronized void end(@Nullable T value, @Nullable Throwable thrown) {
    result = value;
    failure = thrown;
    notifyAll();
  }

  /** Returns or throws what the work does. Like a lock, it waits through an interrupt. */
  public synchronized T await() {
    boolean isInterrupted = false;
    while (result == null && failure == null) {
      try {
        wait();
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    if (result != null) {
      return result;
    } else if (failure instanceof RuntimeException unchecked) {
      throw unchecked;
    }
    throw (Error) requireNonNull(failure);
  }
}
