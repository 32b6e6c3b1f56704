package io.oneheap.store.snapshot;

/** What garbage collection has saved about an object. The order is part of a snapshot's format. */
public enum Fate {
  LIVE,
  DOUBTED,
  CONDEMNED
}
