package io.oneheap.runtime.stored;

/**
 * A page's place in an {@link Agenda}.
 *
 * @param fromNanos the page's runs that were due before this are over
 * @param atNanos when to look at the page next
 */
public record Ticket(Page page, long fromNanos, long atNanos) {
  /** It is before all other times, so every release takes such a page first. */
  private static final long LAPSED = -1;

  /** Returns the ticket for a page whose claim has lapsed. */
  Ticket lapsed() {
    return new Ticket(page, fromNanos, LAPSED);
  }

  /**
   * Tells whether the last node to claim the page may have died, and perhaps of one of its runs.
   */
  public boolean hasLapsed() {
    return atNanos == LAPSED;
  }

  /** Tells whether a node has left the run of this time to others, unless that is over. */
  public boolean hasLeft(long dueNanos) {
    return fromNanos > 0 && dueNanos < atNanos;
  }
}
