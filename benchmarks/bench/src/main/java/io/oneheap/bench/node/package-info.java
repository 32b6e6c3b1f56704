/**
 * The program that each node of a benchmark runs, and the messages between it and the driver. It
 * reports every second as it ends, so a node that is killed takes at most one with it.
 */
@NullMarked
package io.oneheap.bench.node;

import org.jspecify.annotations.NullMarked;
