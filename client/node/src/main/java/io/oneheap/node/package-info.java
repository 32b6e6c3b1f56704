/**
 * A node's side of the protocol, with no knowledge of Java classes.
 *
 * <p>{@link io.oneheap.node.NodeCore} is a state machine with no threads or I/O, which the
 * simulator drives directly. {@link io.oneheap.node.Node} puts a mutex, sockets and blocking around
 * it. Everything mutable here is guarded by that mutex unless it says otherwise.
 *
 * <p>What a thread reads is built in three layers: the <i>copy</i>, which is always exactly a
 * version that the stripe saved; the <i>overlays</i> of this node's unsaved batches that the thread
 * depends on; and the thread's own <i>draft</i>.
 */
@NullMarked
package io.oneheap.node;

import org.jspecify.annotations.NullMarked;
