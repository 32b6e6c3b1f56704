package io.oneheap.bench.node;

/**
 * One timed stretch of a run.
 *
 * @param threads how many of each node's clients take part
 * @param ratePerSecond the requests that all nodes together offer, or 0 for a closed loop
 * @param choresPerSecond the rate of the workload's own background work
 */
public record Phase(
    String name, int seconds, int threads, double ratePerSecond, double choresPerSecond) {

  public Phase withChores(String newName, double perSecond) {
    return new Phase(newName, seconds, threads, ratePerSecond, perSecond);
  }
}
