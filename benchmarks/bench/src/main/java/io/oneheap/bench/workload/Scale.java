package io.oneheap.bench.workload;

/**
 * The size of a run.
 *
 * @param threads on each node
 * @param seed decides the data, and each thread's requests
 * @param plain whether seat maps are changed under plain {@code synchronized}
 */
public record Scale(int nodes, int threads, int sessions, long seed, boolean plain) {}
