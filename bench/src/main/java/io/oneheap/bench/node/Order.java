package io.oneheap.bench.node;

/**
 * What the driver tells a node to do next.
 *
 * @param startEpochMillis when a run begins, the same moment on every node
 * @param ratePerSecond this node's share of an open loop's requests, or 0 for a closed loop
 */
public record Order(Step step, long startEpochMillis, int seconds, double ratePerSecond) {
  /** Each step's replies are given beside it. */
  public enum Step {
    /** An empty line. */
    LOAD,
    /** A {@link Second} for each second, and one more for the requests that ended after them. */
    RUN,
    /** The node's findings. */
    AUDIT
  }

  public static final Order LOAD = new Order(Step.LOAD, 0, 0, 0);
  public static final Order AUDIT = new Order(Step.AUDIT, 0, 0, 0);
}
