/**
 * The real replicas under faults, with a toy state machine in place of the heap. It checks that
 * nothing saved is ever lost or differs, and that service returns once the faults end.
 */
@NullMarked
package io.oneheap.simulator.replication;

import org.jspecify.annotations.NullMarked;
