/**
 * The queue between the active's front and its back, and the rule for who may touch what.
 *
 * <h2>The front and the back</h2>
 *
 * <p>The active is two state machines, joined by a queue of <i>tasks</i>.
 *
 * <table>
 * <tr><th> <th>Owns <th>Does
 * <tr><td>Front
 *     <td>Connections, leases, locks, calls, the clock and the log
 *     <td>Reads, checks, stamps and logs. It passes a lock on as soon as the batch before it is
 *         saved
 * <tr><td>Back
 *     <td>The saved state, followed copies and the stream to each node
 *     <td>Applies records, makes answers and snapshots, marks and sweeps
 * </table>
 *
 * <p>The back runs its tasks in order, so it does what one thread would have done, only later. A
 * grant queues behind the batches before it, and only the back reads or writes objects. What the
 * front must learn, such as a refusal or a call's answer, comes back as a <i>note</i>. The front
 * reads its notes before each frame, so it knows all that a node can have heard.
 *
 * <p>Rare work <i>drains</i> the queue, and the front then uses both halves until the pass ends:
 *
 * <ul>
 *   <li>check-ins, expiries, operators, other stripes' messages, a move, and the end of a view;
 *   <li>a batch that asks about old changes, is over 128 KB, may pad an object by megabytes, or
 *       finds the store nearly full;
 *   <li>the timers that need both halves, such as the collector's. While the back lags, they run
 *       every 50 ms.
 * </ul>
 *
 * <p>The back gets its own thread once its work takes 35% of the time, or 10% while both halves
 * together take 60%. It gives the thread up below two thirds of those shares. Otherwise, and on
 * fewer than four processors, the front runs each task itself. So a quiet server wakes no second
 * thread. Both halves check who touches their state, and a wrong caller stops the server.
 */
@NullMarked
package io.oneheap.stripe.pipeline;

import org.jspecify.annotations.NullMarked;
