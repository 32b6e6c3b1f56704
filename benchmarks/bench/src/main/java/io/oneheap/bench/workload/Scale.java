package io.oneheap.bench.workload;

/**
 * The size of a run.
 *
 * @param threads on each node
 * @param seed decides the data, and each thread's requests
 * @param plain whether seat maps are changed under plain {@code synchronized}
 * @param loggingPercent the share of {@code hot}'s sections that log
 * @param inPlacePercent the share of them that cannot be shipped
 */
public record Scale(
    int nodes,
    int threads,
    int sessions,
    long seed,
    boolean plain,
    int loggingPercent,
    int inPlacePercent) {
  public Scale(int nodes, int threads, int sessions, long seed, boolean plain) {
    this(nodes, threads, sessions, seed, plain, 0, 0);
  }
}
