package io.oneheap.store.memory;

import io.oneheap.protocol.Input;

/** One version of an object. The body is good until the next call on the store. */
public record StoredVersion(long stamp, int type, Input body) {}
