package io.oneheap.runtime.spi;

/** A list whose elements are an array's. Not for programs. */
public interface ArrayView {
  Object oneheapArray();
}
