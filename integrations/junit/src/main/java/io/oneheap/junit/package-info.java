/**
 * Runs tests against real servers and real nodes. Register a {@link io.oneheap.junit.HeapCluster},
 * start nodes, and hand each a lambda to run.
 */
@NullMarked
package io.oneheap.junit;

import org.jspecify.annotations.NullMarked;
