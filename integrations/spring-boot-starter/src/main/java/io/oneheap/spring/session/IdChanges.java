package io.oneheap.spring.session;

import java.time.Duration;
import org.springframework.context.SmartLifecycle;

/**
 * Keeps the web server from stopping between a change of a session's id and its answer, since only
 * that tells the client the new id. Thread-safe.
 */
final class IdChanges implements SmartLifecycle {
  /** After Spring Boot's graceful shutdown, and before it stops the web server. */
  private static final int PHASE = DEFAULT_PHASE - 1536;

  /** A container sends an answer only after the filters have returned, and tells nobody. */
  private static final Duration TO_SEND = Duration.ofSeconds(1);

  private final Duration limit;
  private boolean isRunning;
  private boolean isStopping;
  private int unanswered;
  private long sentByNanos = System.nanoTime();

  IdChanges(Duration limit) {
    this.limit = limit;
  }

  /** Returns false if no id may change any more. Or else {@link #answered} must follow. */
  synchronized boolean begin() {
    if (!isStopping) {
      unanswered++;
    }
    return !isStopping;
  }

  synchronized void answered() {
    unanswered--;
    sentByNanos = System.nanoTime() + TO_SEND.toNanos();
  }

  private synchronized boolean areAllSent() {
    return unanswered == 0 && System.nanoTime() - sentByNanos >= 0;
  }

  @Override
  public synchronized void start() {
    isRunning = true;
    isStopping = false;
  }

  @Override
  public void stop() {
    synchronized (this) {
      isRunning = false;
      isStopping = true;
    }
    BlockCopies.holdsWithin(limit, this::areAllSent);
  }

  @Override
  public synchronized boolean isRunning() {
    return isRunning;
  }

  /** The web server serves through a pause. */
  @Override
  public boolean isPauseable() {
    return false;
  }

  @Override
  public int getPhase() {
    return PHASE;
  }
}
