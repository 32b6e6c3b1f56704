package io.oneheap;

/**
 * A release was not acknowledged within the time limit. Its batch takes effect whole, at most once,
 * or not at all. The thread's next use of the heap waits until that is decided.
 */
public sealed class OutcomeUnknownException extends HeapException permits PartlySavedException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String message) {
    super(message);
  }
}
