package io.oneheap.spring.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.springframework.boot.SpringApplication.AbandonedRunException;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.context.ApplicationListener;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.Ordered;

/**
 * Begins a {@link Practice} once the port is open, and holds readiness back until that has ended,
 * by keeping that event from its other listeners. A failure just ends the warm-up. Thread-safe.
 */
public final class WarmUp
    implements SmartLifecycle, ApplicationListener<AvailabilityChangeEvent<?>>, Ordered {
  private static final Log LOG = LogFactory.getLog(WarmUp.class);

  /** The optimising compiler takes up a method after 5,000 calls, and more while it is busy. */
  private static final int REQUESTS = 10_000;

  /** Enough to meet at locks, and few enough to leave the compilers their share of two cores. */
  private static final int THREADS = 4;

  private final Supplier<Optional<? extends Practice>> ifWorthwhile;
  private final Duration limit;
  private final BooleanSupplier isShuttingDown;
  private final AtomicInteger played = new AtomicInteger();

  /** Done at the limit too, though the threads may be waiting out an outage. */
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  private volatile boolean isStarted;
  private volatile boolean hasPractice;

  /** Set once the application's runners, and its listeners for being ready, have returned. */
  private volatile boolean isApplicationSetUp;

  public WarmUp(
      Supplier<Optional<? extends Practice>> ifWorthwhile,
      Duration limit,
      BooleanSupplier isShuttingDown) {
    this.ifWorthwhile = ifWorthwhile;
    this.limit = limit;
    this.isShuttingDown = isShuttingDown;
  }

  public boolean isUnderWay() {
    return hasPractice && !ended.isDone();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // It is that same future.
  public void start() {
    isStarted = true;
    if (!ended.isDone() && limit.toNanos() > 0) {
      ended.completeOnTimeout(false, limit.toNanos(), NANOSECONDS);
      inThread(this::practise);
    } else {
      ended.complete(false);
    }
  }

  private void practise() {
    long began = System.nanoTime();
    try (Practice practice = ifWorthwhile.get().orElse(null)) {
      if (practice != null) {
        hasPractice = true;
        LOG.info("Warming up for at most " + limit.toSeconds() + " s (oneheap.session.warm-up)");
        CompletableFuture.allOf(
                Stream.generate(
                        () -> CompletableFuture.runAsync(() -> play(practice), WarmUp::inThread))
                    .limit(THREADS)
                    .toArray(CompletableFuture[]::new))
            .join();
        LOG.info(
            "Warmed up with %d made-up requests in %d s"
                .formatted(played.get(), NANOSECONDS.toSeconds(System.nanoTime() - began)));
      }
    } catch (RuntimeException e) {
      LOG.warn("The warm-up has ended early, so this node will be slow at first", e);
    } finally {
      ended.complete(true);
    }
  }

  private void play(Practice practice) {
    try {
      while (!ended.isDone() && played.get() < REQUESTS && !practice.isOvertaken()) {
        practice.play(isApplicationSetUp);
        played.incrementAndGet();
      }
    } finally {
      ended.complete(true);
    }
  }

  private static void inThread(Runnable work) {
    Thread thread = new Thread(work, "oneheap-rehearsal");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void onApplicationEvent(AvailabilityChangeEvent<?> event) {
    if (!event.getState().equals(ReadinessState.ACCEPTING_TRAFFIC)) {
      return;
    }
    boolean endsTheStart = !isApplicationSetUp;
    isApplicationSetUp = true;
    if (isStarted) {
      ended.join();
    }
    if (endsTheStart && hasPractice && isShuttingDown.getAsBoolean()) {
      // The event would undo the shutdown's refusal of traffic, and only an exception stops it.
      LOG.info("Abandoning the start, since this node was shut down during its warm-up");
      throw new AbandonedRunException();
    }
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public boolean supportsAsyncExecution() {
    return false;
  }

  @Override
  public void stop() {
    isStarted = false;
    ended.complete(false);
  }

  @Override
  public boolean isRunning() {
    return isStarted;
  }
}
