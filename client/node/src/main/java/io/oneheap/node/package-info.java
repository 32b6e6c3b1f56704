/**
 * A node's side of the protocol, with no knowledge of Java classes.
 *
 * <p>{@link io.oneheap.node.engine.core.NodeCore} is a state machine with no threads or I/O, which
 * the simulator drives directly. {@link io.oneheap.node.api.Node} puts a mutex, sockets and
 * blocking around it. Everything mutable here is guarded by that mutex unless it says otherwise.
 *
 * <p>The packages go by who owns the state:
 *
 * <ul>
 *   <li>{@code object}: each shared object's handle, versions and lock, which any thread may read
 *   <li>{@code section}: one thread's holds, drafts and reads
 *   <li>{@code engine}: grants, the cache, batches, moments and shipping, under the mutex
 *   <li>{@code host}: the mutex, sockets and parking
 *   <li>{@code api}: the calls that the runtime makes
 * </ul>
 *
 * <p>What a thread reads is built in three layers: the <i>copy</i>, which is always exactly a
 * version that the stripe saved; the <i>overlays</i> of this node's unsaved batches that the thread
 * depends on; and the thread's own <i>draft</i>.
 */
@NullMarked
package io.oneheap.node;

import org.jspecify.annotations.NullMarked;
