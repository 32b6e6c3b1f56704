/**
 * Reads of the heap as it was at one stamp, including the pages of concurrent maps.
 *
 * <h2>Moments</h2>
 *
 * <p>A <i>moment</i> is a saved state of the heap, in which each batch is whole or absent. It holds
 * all that the thread has seen or saved before. The thread's own unpublished writes lie over it,
 * and so do the unsaved batches that its locks have ordered it after.
 *
 * <table>
 * <tr><th> <th>A call or a rendering <th>{@code heap.snapshot}
 * <tr><td>Opens
 *     <td>At its first read, with no message. A rendering that may lock makes one round trip
 *     <td>At once, with one round trip and one save
 * <tr><td>Shows
 *     <td>What the node has heard of: at most a lease old. Under its locks, a rendering shows every
 *         change saved before it began
 *     <td>Every change saved before it began
 * <tr><td>Gives way to a new one
 *     <td>A call: at a lock or a wait. A rendering: at a lock that must show a later change
 *     <td>Never
 * <tr><td>If it is lost
 *     <td>The read throws {@code HeapUnavailableException}, and fails any section that it is in
 *     <td>The body starts again. After five starts it throws the same
 * </table>
 *
 * <p>No writer waits for a moment. An object that has changed since is fetched as it was, at one
 * round trip. That takes longer if it has changed very often, but delays only other such reads.
 *
 * <h2>How long a moment lasts</h2>
 *
 * <p>Every server keeps the bytes that recent batches replaced, so a failover loses no moment. The
 * room is 128 MiB, or a quarter of the capacity if that is less. A moment lasts 5 s while batches
 * replace up to a fifth of that each second. It is lost when it needs an old version and:
 *
 * <ul>
 *   <li>more than that room has been replaced since;
 *   <li>it opened while that stripe was away, and is too old;
 *   <li>the active has since started again from a snapshot file, or been sent one;
 *   <li>or the version refers to garbage that is now freed, or waits only for a dead node's grace.
 *       Garbage stays until 5 s after a moment last asked for an old version, unless the store is
 *       nearly full, or grows fast during that cycle of collection.
 * </ul>
 *
 * <p>The active also keeps all that an open snapshot can read, for as long as it is open. That
 * takes one old version of each object that changes, up to 128 MiB in all, or an eighth of a Java
 * heap under 1 GB. Past that, or after a failover or a reconnection, a snapshot lasts as any other
 * moment does.
 *
 * <p>A moment leaves out:
 *
 * <ul>
 *   <li><b>Unshared state</b>, and what two separate calls read.
 *   <li><b>Reads on either side of a new moment.</b> A release that waits for a save, a delegated
 *       call outside a rendering and a snapshot also start one.
 * </ul>
 *
 * <p>An object that was created after the moment can only be known from outside the heap. Reading
 * one makes a call throw, and starts a snapshot's body again.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.moments;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
