/**
 * A server's whole directory: its identity, log and snapshots, and applying them to the state
 * machine.
 */
@NullMarked
package io.oneheap.replication.storage;

import org.jspecify.annotations.NullMarked;
