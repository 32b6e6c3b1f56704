package io.oneheap;

/**
 * A thread has stopped waiting for a lock that others keep using. The block that needed it has not
 * run, and never will. Either the limit of {@link Heap#atomically} has passed, or too many web
 * requests are waiting.
 */
public final class LockBusyException extends HeapException {
  private static final long serialVersionUID = 1;

  public LockBusyException(String message) {
    super(message);
  }
}
