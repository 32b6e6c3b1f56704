/**
 * What the benchmarks' nodes do to the heap, and how they audit it. To add a workload, implement
 * {@link io.oneheap.bench.workload.Workload} and name it in {@link
 * io.oneheap.bench.workload.WorkloadKind}.
 *
 * <p>This package is not woven. It reaches shared objects only through the example's methods.
 */
@NullMarked
package io.oneheap.bench.workload;

import org.jspecify.annotations.NullMarked;
