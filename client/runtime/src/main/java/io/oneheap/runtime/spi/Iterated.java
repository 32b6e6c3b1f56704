package io.oneheap.runtime.spi;

/** A shared collection whose iterators show their own thread's changes. Not for programs. */
public interface Iterated {
  /** Notes a change that another node has made for the current thread. */
  void oneheapChanged(boolean resized);
}
