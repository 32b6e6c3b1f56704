package io.oneheap;

/**
 * A value or an operation cannot be tracked, so it was not stored or done. If that stops a
 * delegated call half-way, the thread's unpublished changes are dropped.
 */
public final class UnshareableException extends HeapException {
  private static final long serialVersionUID = 1;

  public UnshareableException(String message) {
    super(message);
  }
}
