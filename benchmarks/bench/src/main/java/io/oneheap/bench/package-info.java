/**
 * The driver of the benchmarks and the demo. {@link io.oneheap.bench.Benchmark} starts real servers
 * and nodes, loads, warms up, measures and audits. Nothing that it starts outlives it.
 */
@NullMarked
package io.oneheap.bench;

import org.jspecify.annotations.NullMarked;
