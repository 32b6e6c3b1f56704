package io.oneheap;

/** A thread wrote to a shared object while it held no shared write lock. Nothing changed. */
public final class UnlockedWriteException extends HeapException {
  private static final long serialVersionUID = 1;

  public UnlockedWriteException(String message) {
    super(message);
  }
}
