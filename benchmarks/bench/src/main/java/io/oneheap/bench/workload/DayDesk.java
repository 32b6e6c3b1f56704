package io.oneheap.bench.workload;

/**
 * What the workload {@code day} needs of a product, beyond its {@link BookingDesk}. Thread-safe.
 */
public interface DayDesk {
  void addFare(int fare, long cents);

  void adjustFare(int fare, long cents);

  /** Takes no lock, and may be stale. */
  long fareCents(int fare);

  /** Takes no lock, and may be stale. */
  int freeCount(int train);

  /** Opens the session that the seed gives, unless an earlier try has. */
  void admit(int id, long seed);

  boolean isOpen(int id);

  /** Removes a session whose cart is empty. Returns false if it was not there. */
  boolean close(int id);
}
