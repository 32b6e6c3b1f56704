package io.oneheap.store.memory;

import io.oneheap.protocol.Input;

/**
 * One version of an object. The body is good until the next call on the store.
 *
 * @param hash its identity hash, or 0 for none
 */
public record StoredVersion(long stamp, int type, int hash, Input body) {
  /** Returns what an object that does not exist reads as. */
  public static StoredVersion absent() {
    return new StoredVersion(0, 0, 0, BodySource.emptyBody());
  }

  public StoredVersion withBody(Input other) {
    return new StoredVersion(stamp, type, hash, other);
  }
}
