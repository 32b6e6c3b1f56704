package io.oneheap.node.object;

/**
 * Logs a rare notice for a thread that may hold a shared lock. That thread must not wait for the
 * log's stream, whose holder may be waiting for the lock.
 */
public final class DetachedLog {
  private DetachedLog() {}

  public static void log(System.Logger logger, System.Logger.Level level, String text) {
    new NodeThread(() -> logger.log(level, text), "oneheap-notice").tryStart();
  }
}
