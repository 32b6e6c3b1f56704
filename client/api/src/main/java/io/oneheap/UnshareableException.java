package io.oneheap;

/** A value or an operation cannot be tracked, so it was not stored or done. Nothing changed. */
public final class UnshareableException extends HeapException {
  private static final long serialVersionUID = 1;

  public UnshareableException(String message) {
    super(message);
  }
}
