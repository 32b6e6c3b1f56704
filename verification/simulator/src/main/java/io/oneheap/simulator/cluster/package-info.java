/**
 * The simulated servers, nodes and threads, with the checks that watch their calls and messages.
 */
@NullMarked
package io.oneheap.simulator.cluster;

import org.jspecify.annotations.NullMarked;
