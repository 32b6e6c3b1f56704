package io.oneheap.store.batch;

/** Whether a batch may add to the memory that the store uses. */
public enum Room {
  FREE,
  FULL,

  /**
   * The store was full when a release of data format 4 or earlier logged the batch. Its objects
   * outgrew their cells at other sizes, and a replay must reach the verdict that it gave.
   */
  FULL_BEFORE_FORMAT_5
}
