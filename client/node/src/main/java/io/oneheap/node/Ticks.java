package io.oneheap.node;

/** The node's timers run on a regular tick. */
final class Ticks {
  static final long NANOS = 25_000_000;

  private Ticks() {}
}
