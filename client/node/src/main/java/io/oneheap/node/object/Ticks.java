package io.oneheap.node.object;

/** The node's timers run on a regular tick. */
public final class Ticks {
  public static final long NANOS = 25_000_000;

  private Ticks() {}
}
