package io.oneheap;

/** The base of everything that OneHeap throws. The message names the cause and the remedy. */
public abstract class HeapException extends RuntimeException {
  private static final long serialVersionUID = 1;

  protected HeapException(String message) {
    super(message);
  }
}
