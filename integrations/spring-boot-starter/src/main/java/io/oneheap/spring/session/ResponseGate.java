package io.oneheap.spring.session;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets nothing commit a response before its request is saved. Thread-safe.
 *
 * <p>Only the dispatcher can save its own writes. Another thread cannot wait for that, since the
 * dispatcher may be waiting for that thread. So its output is put off, and the dispatcher sends it
 * at its next save.
 */
final class ResponseGate {
  private static final long MOST_BYTES_PUT_OFF = 16 << 20;

  private final Visit visit;
  private final Fence fence;
  private final AsyncPhase async;
  private final Runnable save;
  private final Duration limit;

  /** Set from when a step is put off until all have run. Later steps then queue behind it. */
  private volatile boolean closed;

  private volatile @Nullable Thread sender;
  private List<Step> queue = new ArrayList<>(0);
  private long queuedBytes;

  /** One call on the container's response. */
  interface Step {
    void run() throws IOException;
  }

  ResponseGate(Visit visit, Fence fence, AsyncPhase async, Runnable save, Duration limit) {
    this.visit = visit;
    this.fence = fence;
    this.async = async;
    this.save = save;
    this.limit = limit;
  }

  boolean isClosed() {
    return closed && !Thread.currentThread().equals(sender);
  }

  /** The container may be turning such a response into an error on another thread. */
  boolean hasFailed() {
    return (visit.hasFailed() && !visit.isDispatching()) || fence.isClosed();
  }

  /** Holds the monitor, so the change cannot follow {@link #drop} and undo the error's status. */
  synchronized void unlessFailed(Runnable change) {
    if (!hasFailed()) {
      change.run();
    }
  }

  /** Refuses input and output as a container does once the client has gone. */
  void requireUnfailed() throws IOException {
    try {
      if (!visit.isDispatching()) {
        visit.requireUnfailed();
      }
    } catch (IllegalStateException e) {
      IOException refusal = new IOException(e.getMessage(), e.getCause());
      if (!visit.hasDispatcher()) { // Or else that thread will find the failure.
        async.fail(refusal); // After this exception, a program may leave that to the container.
      }
      throw refusal;
    }
  }

  /** Makes a call on one of the container's streams. */
  <T extends @Nullable Object> T get(Fence.Call<T, IOException> call) throws IOException {
    return fence.<T, IOException>pass(
        () -> {
          requireUnfailed();
          return call.run();
        },
        () -> {
          throw Fence.refusal();
        });
  }

  void run(Step step) throws IOException {
    get(
        () -> {
          step.run();
          return true;
        });
  }

  /** For a stream's call that cannot throw {@code IOException}. */
  boolean ask(BooleanSupplier question, boolean ifFailed) {
    return fence.pass(() -> hasFailed() ? ifFailed : question.getAsBoolean(), () -> ifFailed);
  }

  void tell(Runnable call) {
    ask(
        () -> {
          call.run();
          return true;
        },
        false);
  }

  void commit(Step step) throws IOException {
    pass(true, 0, step, () -> step);
  }

  /** {@code later} gives the same step, with data that the caller can no longer change. */
  void pass(boolean commits, long bytes, Step step, Supplier<Step> later) throws IOException {
    requireUnfailed();
    if (visit.isDispatching() && isClosed()) {
      open();
    }
    if ((commits || isClosed()) && putOff(bytes, commits, later)) {
      return;
    } else if (commits) {
      try {
        save.run();
      } catch (RuntimeException e) {
        requireUnfailed();
        throw e;
      }
    }
    run(step);
  }

  private synchronized boolean putOff(long bytes, boolean commits, Supplier<Step> later)
      throws IOException {
    if (visit.isDispatching() || Thread.currentThread().equals(sender)) {
      return false;
    }
    long end = System.nanoTime() + limit.toNanos();
    while (queuedBytes > MOST_BYTES_PUT_OFF) {
      await(end - System.nanoTime());
    }
    closed |= commits && visit.awaitsDispatcher();
    if (closed) {
      queue.add(later.get());
      queuedBytes += bytes;
    }
    return closed;
  }

  private void await(long nanos) throws IOException {
    if (nanos <= 0) {
      throw new IOException(
          "This thread's output waits for the request's own thread to save the session. Have that"
              + " thread call response.flushBuffer() before it hands the response over.");
    }
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Saves, and sends what was put off. If the request has failed, that is dropped. */
  void open() throws IOException {
    sender = Thread.currentThread();
    try {
      for (List<Step> steps = take(false); !steps.isEmpty(); steps = take(false)) {
        save.run();
        for (Step step : steps) {
          step.run();
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      drop();
      throw e;
    } finally {
      sender = null;
    }
  }

  void drop() {
    take(true);
  }

  private synchronized List<Step> take(boolean forGood) {
    List<Step> steps = queue;
    queue = new ArrayList<>(0);
    queuedBytes = 0;
    closed = !steps.isEmpty() && !forGood;
    notifyAll();
    return steps;
  }
}
