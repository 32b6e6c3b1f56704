/** The ways to harm a cluster, and an operator's orders. */
@NullMarked
package io.oneheap.simulator.faults;

import org.jspecify.annotations.NullMarked;
