package io.oneheap.stripe.metrics;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs what callers cause, at a rate that no storm of them can raise. */
public final class ThrottledLog {
  private static final Logger LOG = LoggerFactory.getLogger(ThrottledLog.class);
  private static final long PERIOD_NANOS = 10_000_000_000L;
  private static final int LINES_PER_PERIOD = 50;

  private long periodNanos;
  private long lines;

  public void info(String format, @Nullable Object... arguments) {
    log(Level.INFO, format, arguments);
  }

  public void warn(String format, @Nullable Object... arguments) {
    log(Level.WARN, format, arguments);
  }

  /** Keeps a caller's text to one plain line. */
  public static String printable(String text) {
    return text.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
  }

  public void tick(long elapsedNanos) {
    periodNanos += elapsedNanos;
    if (periodNanos >= PERIOD_NANOS) {
      if (lines > LINES_PER_PERIOD) {
        LOG.warn("Left out {} more lines about nodes and connections", lines - LINES_PER_PERIOD);
      }
      periodNanos = 0;
      lines = 0;
    }
  }

  private void log(Level level, String format, @Nullable Object[] arguments) {
    if (++lines <= LINES_PER_PERIOD) {
      LOG.atLevel(level).log(format, arguments);
    }
  }
}
