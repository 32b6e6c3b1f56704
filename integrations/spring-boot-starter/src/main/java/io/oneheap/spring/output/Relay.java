package io.oneheap.spring.output;

import io.oneheap.spring.output.ResponseGate.Step;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The last stage of a response's output. It holds back what another request's task has sent, and
 * all that follows, until that request has saved. The task cannot wait for that, since the request
 * may be waiting for it. Thread-safe.
 */
public final class Relay {
  private static final CompletableFuture<?> IDLE = CompletableFuture.completedFuture(true);

  private final Executor threads;
  private final Duration limit;
  private final AtomicLong waitingBytes = new AtomicLong();

  /** Ends once all that was held back has been sent, or cannot be. */
  private volatile CompletableFuture<?> last = IDLE;

  /** Until then no future is used, since asking one ends the moment of a page. */
  private volatile boolean isInUse;

  /** Whether what is held back would have committed the response. */
  private volatile boolean commits;

  /** What has been held back since the last reset. */
  private long bufferedBytes;

  /** Keeps a reset apart from a step that is being sent late. */
  private final Lock sending = new ReentrantLock();

  private final AtomicLong resets = new AtomicLong();

  public Relay(Executor threads, Duration limit) {
    this.threads = threads;
    this.limit = limit;
  }

  public boolean isHoldingBack() {
    return isInUse && !last.isDone();
  }

  /** Runs {@code work} once all that is held back has been sent, or cannot be. */
  @SuppressWarnings("FutureReturnValueIgnored") // Late work fails only if the request has ended.
  public void afterwards(Runnable work) {
    if (isHoldingBack()) {
      last.whenCompleteAsync((nothing, failure) -> work.run(), threads);
    } else {
      work.run();
    }
  }

  boolean holdsCommit() {
    return commits && isHoldingBack();
  }

  void betweenSteps(Runnable work) {
    if (!isInUse) {
      work.run();
      return;
    }
    sending.lock();
    try {
      work.run();
    } finally {
      sending.unlock();
    }
  }

  /** Drops the writes that are held back, unless they have committed the response. */
  synchronized void clear() {
    if (isInUse && !commits) {
      bufferedBytes = 0;
      resets.incrementAndGet();
    }
  }

  /** Lets no later output pass before {@code save}, and none at all if that fails. */
  public synchronized void holdBackUntil(CompletableFuture<?> save, Consumer<Throwable> ifFailed) {
    commits = holdsCommit();
    last =
        CompletableFuture.allOf(last, save)
            .whenCompleteAsync(
                (nothing, failure) -> {
                  if (save.isCompletedExceptionally()) {
                    ifFailed.accept(failure);
                  }
                },
                threads);
    isInUse = true;
  }

  /** The step commits the response if {@code room} bytes or more are then held back. */
  public void send(int length, int room, Step now, Supplier<Step> later) throws IOException {
    if (!isInUse) {
      now.run();
      return;
    }
    if (waitingBytes.get() > ResponseGate.MOST_BYTES_PUT_OFF) {
      await(limit.toNanos());
    }
    if (last.isDone() || !holdBack(length, room, later.get())) {
      awaitSent();
      now.run();
    }
  }

  private synchronized boolean holdBack(int length, int room, Step step) {
    if (last.isDone()) {
      return false;
    }
    waitingBytes.addAndGet(length);
    bufferedBytes += length;
    commits = commits || bufferedBytes >= room;
    long resetsBefore = resets.get();
    last =
        last.thenRunAsync(() -> betweenSteps(() -> sendLate(length, step, resetsBefore)), threads);
    return true;
  }

  private void sendLate(int length, Step step, long resetsBefore) {
    try {
      if (resets.get() == resetsBefore) {
        step.run();
      }
      waitingBytes.addAndGet(-length);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  /** Throws if some output could not be sent. */
  void awaitSent() throws IOException {
    await(Long.MAX_VALUE);
  }

  private void await(long nanos) throws IOException {
    try {
      last.get(nanos, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException("Earlier output of this response could not be sent.", e.getCause());
    } catch (TimeoutException e) {
      throw new IOException(
          "This output waits for the request that started its task to save the session. Have that"
              + " request call response.flushBuffer() before it hands the task over.",
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
