package io.oneheap.runtime.stored;

/**
 * Stands for a node's cache in a shipped call. A node that lacks this class sends the call back.
 */
public record OpenCache<K, V>(CacheState<K, V> state, long lifeNanos) {}
