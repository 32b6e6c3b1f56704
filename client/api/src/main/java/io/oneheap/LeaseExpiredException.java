package io.oneheap;

/**
 * This node's lease expired while the thread held a lock. None of its work since it took its
 * outermost lock is saved. The node rejoins by itself, so the work can be tried again. If a worker
 * polls what the block changes in this JVM, ask {@link #hasLocalEffects} first.
 */
public final class LeaseExpiredException extends HeapException {
  private static final long serialVersionUID = 1;

  public LeaseExpiredException(String message) {
    super(message);
  }
}
