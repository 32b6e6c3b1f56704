package io.oneheap;

/**
 * A batch would overwrite a change that its thread never saw, passed a limit, met a full store, or
 * depended on a refused batch. None of it is saved.
 */
public sealed class BatchRefusedException extends HeapException permits LaterBatchRefusedException {
  private static final long serialVersionUID = 1;

  public BatchRefusedException(String message) {
    super(message);
  }
}
