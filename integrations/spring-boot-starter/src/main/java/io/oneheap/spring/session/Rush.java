package io.oneheap.spring.session;

import io.oneheap.RequestHooks;
import io.oneheap.spring.stored.StoredRush;
import io.oneheap.spring.support.Chores;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells whether a busy lock holds up any request of the site, on whichever node. It uses the heap
 * only while this node has such a request, or is asked. Thread-safe.
 */
final class Rush {
  private static final Duration POLL = Duration.ofMillis(250);

  /** A node renews the note once less than half of this is left. */
  private static final long NOTED_MILLIS = 2000;

  private final RequestHooks hooks;
  private final Supplier<StoredRush> stored;
  private final LongSupplier clock;
  private final AtomicBoolean isAsked = new AtomicBoolean();
  private volatile boolean isOn;

  Rush(RequestHooks hooks, Supplier<StoredRush> stored, LongSupplier clock) {
    this.hooks = hooks;
    this.stored = stored;
    this.clock = clock;
  }

  void start(Chores chores) {
    chores.repeat("Telling other nodes of a busy lock", POLL, this::update);
  }

  /** It does not wait, so the first calls may miss another node's rush. */
  boolean isOn() {
    isAsked.set(true);
    return isOn;
  }

  private void update() {
    if (hooks.isAnyHeldUp()) {
      isOn = true;
      StoredRush note = stored.get();
      long now = clock.getAsLong();
      if (!note.lastsUntil(now + NOTED_MILLIS / 2)) {
        note.extendTo(now + NOTED_MILLIS);
      }
    } else {
      isOn = isAsked.getAndSet(false) && stored.get().lastsUntil(clock.getAsLong());
    }
  }
}
