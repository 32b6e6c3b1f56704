package io.oneheap.spring;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import java.util.Timer;
import java.util.TimerTask;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.SmartLifecycle;

/**
 * Has the platform restart a node that only a restart can mend, by making its liveness broken. An
 * outage leaves liveness alone, since a restart would not end that. Thread-safe.
 */
final class Liveness implements SmartLifecycle {
  private static final long PAUSE_MILLIS = 1000;

  private final Heap heap;
  private final ApplicationEventPublisher events;
  private volatile @Nullable Timer timer;

  Liveness(Heap heap, ApplicationEventPublisher events) {
    this.heap = heap;
    this.events = events;
  }

  /** A bean of the program's own, such as a test's mock, may have no node behind it. */
  @Nullable String whyRestartIsNeeded() {
    return heap instanceof FrameworkHooks node ? node.whyRestartIsNeeded() : null;
  }

  @Override
  public void start() {
    Timer started = new Timer("oneheap-liveness", true);
    timer = started;
    TimerTask look =
        new TimerTask() {
          @Override
          public void run() {
            String reason = whyRestartIsNeeded();
            if (reason != null) {
              cancel();
              LogFactory.getLog(Liveness.class).error(reason);
              AvailabilityChangeEvent.publish(events, reason, LivenessState.BROKEN);
            }
          }
        };
    started.schedule(look, PAUSE_MILLIS, PAUSE_MILLIS);
  }

  @Override
  public void stop() {
    Timer started = timer;
    timer = null;
    if (started != null) {
      started.cancel();
    }
  }

  @Override
  public boolean isRunning() {
    return timer != null;
  }
}
