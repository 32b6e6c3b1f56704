package io.oneheap;

/**
 * No stripe served the call within the time limit. None of the thread's work since it took its
 * outermost lock is saved, so the work can be tried again.
 */
public final class HeapUnavailableException extends HeapException {
  private static final long serialVersionUID = 1;

  public HeapUnavailableException(String message) {
    super(message);
  }
}
