package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * Lets no output reach the client before the request's earlier changes are saved. Thread-safe.
 *
 * <p>Only the dispatcher can save its own writes. Another thread cannot wait for that, since the
 * dispatcher may be waiting for that thread. So its output is put off, and the dispatcher sends it
 * at its next save.
 *
 * <p>The dispatcher's own output is put off too, until its next flush. A save in the midst of a
 * page would end the moment that the page shows, and share collections that it is iterating over.
 */
final class ResponseGate {
  private static final Log LOG = LogFactory.getLog(ResponseGate.class);
  private static final long MOST_BYTES_PUT_OFF = 16 << 20;
  private static final int BYTES_OF_A_STEP = 32;

  private final Visit visit;
  private final Fence fence;
  private final AsyncPhase async;
  private final Runnable save;
  private final Duration limit;
  private final FrameworkHooks hooks;

  /** Set from when a step is put off until all have run. Later steps then queue behind it. */
  private volatile boolean closed;

  /** Set if what is put off must be sent as soon as it can be. */
  private volatile boolean isFlushOwed;

  /** A stream that does not block takes one write at a time, so its dispatcher puts none off. */
  private volatile boolean isNonBlocking;

  private volatile @Nullable Thread sender;
  private List<Step> queue = new ArrayList<>(0);
  private long queuedBytes;

  /** One call on the container's response. */
  interface Step {
    void run() throws IOException;
  }

  /** What a step may do, beyond filling the container's buffer. */
  enum Effect {
    NONE,
    MAY_COMMIT,
    /** The response is committed, so the container sends these bytes even after a failure. */
    ADDS,
    FLUSHES
  }

  ResponseGate(Visit visit, Fence fence, AsyncPhase async, Runnable save, Store store) {
    this.visit = visit;
    this.fence = fence;
    this.async = async;
    this.save = save;
    this.limit = store.locks().limit();
    this.hooks = store.hooks();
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

  void beginNonBlocking() {
    catchUp();
    isNonBlocking = true;
  }

  void commit(Step step) throws IOException {
    pass(Effect.FLUSHES, 0, step, () -> step);
  }

  /** {@code later} gives the same step, with data that the caller can no longer change. */
  void pass(Effect effect, long bytes, Step step, Supplier<Step> later) throws IOException {
    requireUnfailed();
    try {
      if (!(visit.isDispatching()
          ? clearForDispatcher(effect, bytes, later)
          : clearForOtherThread(effect, bytes, later))) {
        return;
      }
    } catch (RuntimeException e) {
      requireUnfailed();
      throw e;
    }
    run(step);
  }

  /** Returns whether a step may run now. If not, it has been put off. */
  private boolean clearForDispatcher(Effect effect, long bytes, Supplier<Step> later)
      throws IOException {
    if (effect == Effect.NONE && !isClosed()) {
      return true;
    }
    boolean canSave = hooks.situation().canSave();
    boolean isUrgent = effect == Effect.FLUSHES || isNonBlocking || visit.hasFailed();
    if (isClosed() && canSave && (isUrgent || isFlushOwed || isFull())) {
      open();
    }
    if (isClosed() || (effect != Effect.NONE && !(isUrgent && canSave) && visit.hasUnsaved())) {
      if (isFull() && !canSave) {
        throw new IllegalStateException(
            "This output waits for the session to be saved, which cannot be done in heap.snapshot"
                + " or heap.atomically. Call response.flushBuffer() before that.");
      }
      putOff(later.get(), bytes, isUrgent);
      if (isFlushOwed && !canSave) {
        hooks.whenAbleToSave(this::openQuietly);
      }
      return false;
    } else if (effect != Effect.NONE && (isUrgent || effect == Effect.MAY_COMMIT)) {
      save.run();
    }
    return true;
  }

  private boolean clearForOtherThread(Effect effect, long bytes, Supplier<Step> later)
      throws IOException {
    if ((effect != Effect.NONE || isClosed()) && putOffForDispatcher(effect, bytes, later)) {
      return false;
    } else if (effect == Effect.ADDS) {
      // A save would end a moment. The page's next write or flush saves.
      if (visit.hasUnwritten() && !hooks.situation().isInMoment()) {
        visit.saveCopiesAsTheyAre();
      }
    } else if (effect != Effect.NONE) {
      save.run();
    }
    return true;
  }

  private synchronized boolean putOffForDispatcher(Effect effect, long bytes, Supplier<Step> later)
      throws IOException {
    if (Thread.currentThread().equals(sender)) {
      return false;
    }
    long end = System.nanoTime() + limit.toNanos();
    while (isFull()) {
      await(end - System.nanoTime());
    }
    if (closed || (effect != Effect.NONE && visit.awaitsDispatcher())) {
      putOff(later.get(), bytes, effect != Effect.NONE);
    }
    return closed;
  }

  private synchronized void putOff(Step step, long bytes, boolean flushes) {
    closed = true;
    isFlushOwed |= flushes;
    queue.add(step);
    queuedBytes += bytes + BYTES_OF_A_STEP;
  }

  private synchronized boolean isFull() {
    return queuedBytes > MOST_BYTES_PUT_OFF;
  }

  /**
   * Gives the container what the dispatcher has written, before a call that depends on that. Output
   * with a flush stays, since the response counts as committed then.
   */
  void catchUp() {
    if (isClosed() && !isFlushOwed) {
      openQuietly();
    }
  }

  /** After a failed save or a broken connection, the request's next flush throws. */
  private void openQuietly() {
    try {
      if (visit.isDispatching() && hooks.situation().canSave()) {
        open();
      }
    } catch (IOException e) {
      LOG.debug("The client has gone", e);
    } catch (RuntimeException e) {
      if (!visit.hasFailed()) {
        throw e;
      }
    }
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
    isFlushOwed = false;
    notifyAll();
    return steps;
  }
}
