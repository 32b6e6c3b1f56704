package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredClock;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;

/**
 * The time by which sessions expire, which is the same on every node whatever its wall clock says.
 * Each node counts with its monotonic clock. The keeper, which holds a named lock, publishes its
 * count every second, and the others adjust theirs to it. Thread-safe.
 */
final class SessionClock {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(50);

  private final StoredClock published;
  private final Lock office;

  /** What to add to the monotonic clock. */
  private final AtomicLong offset;

  /** Done once this node has seen a new reading, or made one. The stored one may be very old. */
  private final CompletableFuture<Boolean> set = new CompletableFuture<>();

  private final long atStart;
  private volatile boolean keeping;
  private long lastSeen;

  private final String node = UUID.randomUUID().toString();
  private long notedLead;
  private long nextNote = Long.MIN_VALUE;

  SessionClock(StoredClock published, Lock office) {
    this.published = published;
    this.office = office;
    this.atStart = published.millis();
    this.lastSeen = atStart;
    this.offset = new AtomicLong(lastSeen - monotonicMillis());
  }

  void start(Chores chores) {
    chores.repeat("Reading the clock of web sessions", POLL, this::follow);
    chores.repeat("Keeping the clock of web sessions", TICK, () -> keep(chores));
    chores.repeat("Noting this node's wall clock", POLL, this::noteWallClock);
  }

  long millis() {
    set.join();
    // The published reading is ahead if this machine has been suspended.
    return Math.max(published.millis(), offset.get() + monotonicMillis());
  }

  private static long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** A reading that seems behind may only be late, so each takes back a millisecond at most. */
  private void follow() {
    long reading = published.millis();
    if (reading != lastSeen) {
      lastSeen = reading;
      adjust(reading, keeping ? 0 : 1);
    }
  }

  /** The first node to start after none ran compares its wall clock with these notes. */
  private void noteWallClock() {
    if (set.isDone()) {
      long now = millis();
      long lead = System.currentTimeMillis() - now;
      if (now >= nextNote || Math.abs(lead - notedLead) > TICK.toMillis()) {
        published.noteWallClock(node, lead);
        notedLead = lead;
        nextNote = now + StoredClock.NOTE_MILLIS;
      }
    }
  }

  private void adjust(long reading, long mostMillisBack) {
    offset.updateAndGet(old -> Math.max(old - mostMillisBack, reading - monotonicMillis()));
    set.complete(true);
  }

  private void keep(Chores chores) throws InterruptedException {
    office.lockInterruptibly();
    try {
      keeping = true;
      // Only now can that be told: the lock is also out of reach while its stripe is away.
      if (!set.isDone() && published.millis() == atStart) {
        published.addDowntime();
      }
      adjust(published.millis(), 0);
      while (!chores.isClosed()) {
        published.advanceTo(millis());
        Thread.sleep(TICK.toMillis());
      }
    } finally {
      keeping = false;
      office.unlock();
    }
  }
}
