/**
 * One server of a stripe. {@link io.oneheap.server.ServerCore} is its logic, with no threads and no
 * I/O, and {@link io.oneheap.server.ServerMain} is the process around it.
 *
 * <p>The promise: a node is shown saved state only, a batch takes effect once at most, and a lock
 * passes on only when every batch written under it has a saved result or can never have one.
 */
@NullMarked
package io.oneheap.server;

import org.jspecify.annotations.NullMarked;
