/**
 * A node's side of the protocol, with no knowledge of Java classes.
 *
 * <p>{@link io.oneheap.node.core.NodeCore} is a state machine with no threads or I/O, which the
 * simulator drives directly. {@link io.oneheap.node.threads.Node} puts a mutex, sockets and
 * blocking around it. Everything mutable here is guarded by that mutex unless it says otherwise.
 *
 * <p>Each package uses only those on the lines above it:
 *
 * <ol>
 *   <li>{@code state}
 *   <li>{@code link}
 *   <li>{@code strand}
 *   <li>{@code cache}
 *   <li>{@code conflicts}, {@code locks}, {@code moments}, {@code garbage}
 *   <li>{@code commit}, {@code tasks}
 *   <li>{@code sections}
 *   <li>{@code delegation}
 *   <li>{@code core}
 *   <li>{@code threads}
 * </ol>
 *
 * <p>What a thread reads is built in three layers: the <i>copy</i>, which is always exactly a
 * version that the stripe saved; the <i>overlays</i> of this node's unsaved batches that the thread
 * depends on; and the thread's own <i>draft</i>.
 */
@NullMarked
package io.oneheap.node;

import org.jspecify.annotations.NullMarked;
