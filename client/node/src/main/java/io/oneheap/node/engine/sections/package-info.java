/**
 * What a thread does between its first lock and its last release: takes locks, reads, writes and
 * publishes.
 *
 * <h2>What a thread reads</h2>
 *
 * <p>A read builds one version of the object from three layers.
 *
 * <table>
 * <tr><th>Layer <th>Who sees it
 * <tr><td>The copy: exactly a version that the stripe saved
 *     <td>Every thread
 * <tr><td>This node's unacknowledged batches
 *     <td>Only threads that depend on them, through shared locks, and their tasks
 * <tr><td>The thread's draft
 *     <td>Only that thread and its tasks
 * </table>
 *
 * <p>A thread waits for a write in a layer that it does not see. While an object has only the first
 * layer, reading it takes no lock. Nor does a volatile, an atomic or a concurrent map's entry take
 * a lock, while its grant is here and idle. Under an unshared lock, each read takes the node's
 * mutex. An invalidated copy is refreshed on its next use, together with the stale objects around
 * it that the node still uses, and by a patch where the stripe has one. When the node has no copy
 * at all, the stripe also sends a bounded part of what the object refers to.
 *
 * <p>The first read in a call or under a lock checks the lease and the stripe's stream. An object's
 * first read is noted for the moment, the check on lost updates and the cache. Any further read
 * only tests that the copy is still open and not too new. After three values of one object in a
 * row, the rest are loaded into the processor's cache together. A read with no lock and outside any
 * call checks the lease each time, which takes two readings of the clock.
 *
 * <p>If the node reads an object at least once for every four changes, it <i>subscribes</i>: the
 * stripe pushes the next few changes, so those reads wait for nothing. The number doubles, up to
 * 63, for as long as the reads keep pace. Only a read renews it.
 *
 * <p>The node's own batch is folded into a copy when it is acknowledged, but only if the stripe was
 * following that copy. Such a copy has missed nothing, so the result is exactly the stripe's
 * version.
 *
 * <h2>Lanes</h2>
 *
 * <p>A <i>plain</i> thread needs the mutex only to publish. A thread is plain unless a failure, an
 * unsaved batch, a task, a signal, a delegated or shipped call, a snapshot, a rendering or an
 * unshared lock is in play. Its <i>lanes</i> do these steps:
 *
 * <table>
 * <tr><th>Step <th>If <th>How
 * <tr><td>Take a lock, also a nested or explicit one
 *     <td>The grant has been used before, and nothing holds, awaits or recalls it
 *     <td>One compare-and-set on the lock
 * <tr><td>Write, and read what it has written
 *     <td>The copy is good, with no other draft over it, the thread depends on every unsaved batch
 *         over it, and the thread has drafted fewer than 16 objects
 *     <td>One compare-and-set on the object, at the first write
 * <tr><td>Leave a lock unchanged
 *     <td>Nothing else has come to want the lock
 *     <td>One compare-and-set
 * <tr><td>Encode its batch
 *     <td>Always
 *     <td>The engine uses the bytes if the objects' stamps are still the same
 * </table>
 *
 * <p>A lane holds no rule: in any other case it declines, and the engine does the step. Both keep
 * the same holds and drafts, so the engine takes a section over just by closing the lock's lane.
 * Re-entering a lock never needs the mutex. A thread's first lock does, as does its first after
 * half a second with none.
 *
 * <p>A thread that is plain but for unsaved batches, as all but the first of a turn are, needs the
 * mutex to lock and unlock, but not to read and write. Once one such thread has read an object,
 * each batch leaves its version for the next holder, until a result or an invalidation comes.
 *
 * <p>A thread that serves a run of calls needs the mutex for its first read and write of each
 * object, and again when that object's stripe has news.
 *
 * <p>Numbers that are written to a long-lived copy build no version of it. The draft keeps the old
 * and new values, and the result stores them in place.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.sections;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
