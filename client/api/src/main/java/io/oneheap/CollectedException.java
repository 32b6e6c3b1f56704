package io.oneheap;

/**
 * The shared object has been collected as garbage. Only a node whose lease expired can still hold
 * such an object. The thread's unpublished changes are dropped.
 */
public final class CollectedException extends HeapException {
  private static final long serialVersionUID = 1;

  public CollectedException(String message) {
    super(message);
  }
}
