package io.oneheap.bench.node;

/** What the driver tells a node to do next. Each order names its replies. */
public sealed interface Order {
  /** Creates the node's items. The reply is an empty line. */
  record Load() implements Order {}

  /** Readies the node's clients. The reply is an empty line. */
  record Prepare() implements Order {}

  /**
   * The replies are a {@link Second} for each second, one more for the requests that ended after
   * them, and then the workload's {@link Readings}.
   *
   * @param startEpochMillis when the phase begins, the same moment on every node
   */
  record Start(long startEpochMillis, Phase phase) implements Order {}

  /**
   * The reply is the node's findings.
   *
   * @param ledgers the sum of all nodes' ledgers, as text
   */
  record Audit(String ledgers) implements Order {}
}
