package io.oneheap.micrometer;

import io.oneheap.HeapException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A gauge's figure that has to be read from the heap. That happens on another thread, so a scrape
 * is never held up by an outage, when it is needed most. Thread-safe. Not for programs.
 */
public final class HeapReading<T> {
  /** How long a scrape waits for a reading, and for how long the next ones may use it. */
  private static final long LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A slow reading still serves the next scrape. */
  private static final long LIFE_NANOS = TimeUnit.SECONDS.toNanos(70);

  private record Taken<T>(T value, long atNanos) {}

  private final Supplier<T> source;
  private volatile @Nullable Taken<T> last;

  // Guarded by this.
  private @Nullable Thread reader;
  private long endNanos;

  public HeapReading(Supplier<T> source) {
    this.source = source;
  }

  /** Returns a part of the latest reading, or NaN if there has been none of late. */
  public synchronized double get(ToDoubleFunction<T> part) {
    if (reader == null || (!reader.isAlive() && System.nanoTime() - endNanos > 0)) {
      reader = new Thread(this::read, "oneheap-metrics");
      reader.setDaemon(true);
      reader.start();
      endNanos = System.nanoTime() + LIMIT_NANOS;
    }
    try {
      TimeUnit.NANOSECONDS.timedJoin(reader, endNanos - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Taken<T> taken = last;
    return taken == null || System.nanoTime() - taken.atNanos() > LIFE_NANOS
        ? Double.NaN
        : part.applyAsDouble(taken.value());
  }

  private void read() {
    try {
      last = new Taken<>(source.get(), System.nanoTime());
    } catch (HeapException outage) {
      last = null;
    }
  }
}
