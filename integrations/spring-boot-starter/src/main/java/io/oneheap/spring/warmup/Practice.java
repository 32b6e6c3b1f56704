package io.oneheap.spring.warmup;

/** Harmless work that runs the same code as real requests. Thread-safe. */
public interface Practice extends AutoCloseable {
  /**
   * Does one request's worth.
   *
   * @param mayLoadClasses whether the application is set up, as its classes' initialisers may need
   */
  void play(boolean mayLoadClasses);

  /** Returns whether real requests have come, which this would only slow. */
  boolean isOvertaken();

  @Override
  void close();
}
