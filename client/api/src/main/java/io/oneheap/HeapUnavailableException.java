package io.oneheap;

/**
 * No stripe served the call within the time limit. What the thread had not yet published is
 * dropped, so the work can be tried again.
 */
public final class HeapUnavailableException extends HeapException {
  private static final long serialVersionUID = 1;

  public HeapUnavailableException(String message) {
    super(message);
  }
}
