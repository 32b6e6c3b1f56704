/**
 * Runs tests against real servers and real nodes. Register a {@link
 * io.oneheap.systemtests.harness.TestCluster}, start nodes, and hand each a lambda to run.
 */
@NullMarked
package io.oneheap.systemtests.harness;

import org.jspecify.annotations.NullMarked;
