/**
 * The node's grants of shared locks, and how its threads take turns with them.
 *
 * <h2>Locks</h2>
 *
 * <p>Waiting for a lock that another thread holds has no time limit, as in Java. The Spring starter
 * can refuse a web request's wait, with {@code LockBusyException}.
 *
 * <p>A grant brings the lock's object, those near it that have been seen to change and, if the lock
 * is hot, what others have just linked to them. It stays on the node until it is recalled or its
 * object is evicted. Threads hand the lock on at once, without waiting for each other's batches. A
 * thread that takes a lock behind an unsaved batch depends on it: its own release waits for that
 * batch, even if it only read, and fails if that batch is refused.
 *
 * <p>After a recall the node gets one turn: it serves the threads that were already waiting, up to
 * 256 of them or 5 ms, and keeps the next four awake. At the monitor of a service or a value,
 * threads that come meanwhile may join the turn. Their batches leave together, after 1 ms at most.
 * The return travels behind them, and the stripe passes the lock on when they are saved. If the
 * grant was recalled as it came, it is enough that two servers hold them in memory: the next holder
 * then inherits them, and depends on them. With several stripes the return leaves only once they
 * are saved or held, which takes a round trip more. <code>&#64;Delegated</code> methods serve far
 * more. The lock of a new object needs no round trip until a batch has revealed its id.
 *
 * <p>A node scores each write lock by whether keeping the grant has paid, and follows a change in
 * the traffic within a hand-off or two:
 *
 * <table>
 * <tr><th>The lock <th>What the node does
 * <tr><td>Is reused here between recalls
 *     <td><i>Lends</i> it: the stripe brings it back, with its changes, once the other node has
 *         used it. On several stripes that return waits for the node's next frame, or a recall
 * <tr><td>Is recalled without being reused, and others change its data
 *     <td>Returns it with the release, so the next node needs no recall
 * <tr><td>Neither
 *     <td>Keeps it until it is recalled
 * </table>
 *
 * <p>A node also learns which concurrent maps have values that it locks soon after looking them up.
 * When it must ask the stripe for such an entry, it <i>guesses</i> that it wants the value's lock
 * too. A guess takes only an idle grant, and gives way to any real request. The node stops guessing
 * for a map if more than a third of the values go unlocked. The put that creates an entry lowers
 * its grant to reading, so the first reader elsewhere needs no recall. A look-up that misses is one
 * call on the core. On a busy node its thread sleeps until the guessed grant has come too, or for
 * about 5 ms more.
 *
 * <p>These are the round trips that a request waits for, with a save as one. It looks up a session
 * in a map and locks it. {@code RoundTripScenariosTest} and {@code ShippingScenariosTest} assert
 * them. On real processes, {@code RequestCostsIT} bounds the sleeps of each kind of booking
 * request, and the bytes that it allocates, sends and receives. A seat step that speculates takes
 * as many as a change.
 *
 * <table>
 * <tr><th>The session is <th>Read <th>Change <th>Change, and take a seat under a hot lock
 * <tr><td>On this node
 *     <td>0
 *     <td>2
 *     <td>3
 * <tr><td>On another, and new to this one
 *     <td>2
 *     <td>4
 *     <td>5
 * <tr><td>The same, before the node has learnt the map
 *     <td>3
 *     <td>5
 *     <td>6
 * </table>
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.locks;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
