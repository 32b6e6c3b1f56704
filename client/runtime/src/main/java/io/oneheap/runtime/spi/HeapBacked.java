package io.oneheap.runtime.spi;

/** One node's own object for a synchronizer whose state is in the heap. Not for programs. */
public interface HeapBacked {}
