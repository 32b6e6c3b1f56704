/**
 * The threads that exercise garbage collection, delegated calls and wrong locks, each with its own
 * check.
 */
@NullMarked
package io.oneheap.simulator.workload;

import org.jspecify.annotations.NullMarked;
