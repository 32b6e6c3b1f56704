/** The record of a run, and the promises that it can break. */
@NullMarked
package io.oneheap.simulator.trace;

import org.jspecify.annotations.NullMarked;
