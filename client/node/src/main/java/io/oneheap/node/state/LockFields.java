package io.oneheap.node.state;

import org.jspecify.annotations.Nullable;

/** The part of a {@link Handle} that makes it a shared lock. */
public abstract class LockFields extends CacheFields {
  /** Null until the lock is first granted or requested, and again once the handle is evicted. */
  public @Nullable Lock lock;

  /** Scores how likely this node is to use the lock next. It outlasts the grant. */
  public byte affinity;

  /** The object whose guard this is, and whose copy should therefore come with the grant. */
  public @Nullable Handle guarded;

  LockFields(long id, Creation creation) {
    super(id, creation);
  }
}
