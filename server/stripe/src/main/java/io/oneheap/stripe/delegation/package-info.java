/**
 * Routes delegated calls to the nodes that have their locks.
 *
 * <h2>How a delegated call runs</h2>
 *
 * <p>The machinery behind <code>&#64;Delegated</code>, which shipped sections use too. The
 * <i>holder</i> is the node that has the lock, and <i>in place</i> means on the caller's own
 * thread.
 *
 * <h2>Where a call runs</h2>
 *
 * <table>
 * <tr><th>The lock <th>The call runs
 * <tr><td>Is on this node, and no other node's calls are being served, or have just come in a crowd
 *     <td>In place
 * <tr><td>Is on no node, or has had no delegated call for 2 s
 *     <td>In place, and the lock comes here
 * <tr><td>Has had calls from this node alone, 9 or more over 0.1 s, or over 1 s after 128 other
 *         calls
 *     <td>In place, and the lock comes here
 * <tr><td>Is held by the calling thread, or the thread is in {@code atomically}, {@code snapshot}
 *         or a rendering, holds an unshared monitor or lock, is a task or has tasks that read its
 *         writes
 *     <td>In place
 * <tr><td>Is on a node that lacks the method or its mark, or has not initialised a class that the
 *         body names, or one of yours that it reaches by reflection or through a library
 *     <td>In place, and the lock comes here
 * <tr><td>Is on another node, and the body notifies on another lock or asks whether it is held
 *     <td>In place, and the lock comes here
 * <tr><td>Is on another node, and the body reads over about 2,000 objects while its caller holds a
 *         write lock
 *     <td>In place, and the lock comes here
 * <tr><td>Is in use by calls from several nodes
 *     <td>On the node that has it
 * </table>
 *
 * <p>The holder runs the calls that have gathered, for up to 256 calls or 5 ms, and saves them as
 * one batch: a <i>run</i>. It has up to 64 threads of its own for that, and starts the next run
 * without waiting for the last. Across stripes only one run is under way at a time, so it goes on
 * filling for up to 1,024 calls or 0.2 s.
 *
 * <p>A plain {@code synchronized} waits only for the calls that came before it, except that calls
 * pass their holder's own threads once they have waited 50 ms behind those.
 *
 * <h2>Waiting</h2>
 *
 * <p>A lock's calls wait in one <i>line</i> at its stripe. The holder has a <i>window</i> of them:
 * 128, plus what it has answered in about the last 0.4 s, and at most 2,048. While a node awaits
 * the write lock, the line stands still, and each new holder gets one window with its grant.
 *
 * <p>A busy line has a <i>home</i> instead: its calls keep going to one node, which has compiled
 * their sections. Other nodes only <i>visit</i> the lock, and after three visits in a row the home
 * passes those that still wait. Busy is 128 calls, open or answered in about the last 0.4 s, and 16
 * more for each visit in that time. A caller's node becomes the home if the holder declines its
 * call, or lacks its code, its executor or an initialised class. After a change of active, or a
 * move, the node that was serving a crowd says so and stays the home.
 *
 * <p>A node has 4,096 <i>places</i> for open calls at each stripe, and one lock takes at most half
 * of them. Further callers wait on their node, in order. So do all during the lull of a move.
 *
 * <p>At the stripe, open calls may take an eighth of the Java heap for work in progress, and one
 * line half of that. A call that finds no room keeps only its turn, and its caller the arguments.
 *
 * <p>Waiting never fails a call. One that has only waited is <i>handed back</i>: its caller makes
 * it again, however often, and it goes to the head of the line.
 *
 * <table>
 * <tr><th>A call is handed back <th>By
 * <tr><td>After 1 s in the holder's queue, or in a run that cannot leave. Or if a copy that it
 *         needs is late
 *     <td>The holder
 * <tr><td>If it is left over when a writer has recalled the lock. The holder first serves calls for
 *         up to 0.2 s, or across stripes 1 s
 *     <td>The holder
 * <tr><td>After 1 s in a line that has had no answer for that long
 *     <td>The stripe
 * <tr><td>If the holder lacks its code or a class, and an earlier call's node is to take over
 *     <td>The stripe
 * <tr><td>When its turn comes, if there was no room for its arguments
 *     <td>The stripe
 * <tr><td>If its caller takes it back before its body has begun: for a move, or at its time limit. From level 4
 *     <td>Whichever has it
 * </table>
 *
 * <p>If a holder that is not busy with earlier calls hands back two rounds of them, the lock moves
 * to one of their callers.
 *
 * <h2>Exactly once</h2>
 *
 * <p>A call's id is its caller's incarnation and a number. A run carries its calls' answers, and
 * the first answer in the log is a call's only one. The stripe refuses a run if any of its calls
 * has an answer already, or its caller has expired.
 *
 * <p>Every failure <i>declines</i> the call, which is an answer too. A decline counts against the
 * call, unless that was handed back, or was not the oldest of a slow or lost holder, or a stripe
 * that it needs has changed its active or is away. After two the caller does the work in place. A
 * delegated call does so after one, unless its node's calls on that lock were being answered.
 *
 * <p>Once an outage has lasted for the time limit, a thread whose call has come back for 3 s waits
 * in the lock's queue, where it can tell whether it must throw. It calls again when the outage ends
 * or the lock comes free.
 *
 * <table>
 * <tr><th>What happens <th>Who declines
 * <tr><td>The holder's connection closes, it expires, its run is refused, or it keeps the call for
 *         3 s
 *     <td>The stripe
 * <tr><td>The caller's connection closes, as in a failover
 *     <td>The caller, on its next connection. It gets the saved answer if there is one, and
 *         otherwise calls again
 * <tr><td>The body meets an {@code Error} or a {@code HeapException} on the holder
 *     <td>The holder. It undoes that call alone
 * </table>
 *
 * <p>The stripe keeps an answer, and whatever it refers to, until its caller confirms it, within
 * 250 ms. It keeps an expired caller's for 30 s.
 *
 * <h2>After a conflict</h2>
 *
 * <p>A run is refused whole if one of its calls would lose an update, and all its calls then come
 * again. So for the next 2 s the holder checks each call by itself.
 *
 * <table>
 * <tr><th>The call writes <th>It is
 * <tr><td>Nothing that has changed since its caller read it
 *     <td>Saved in a run, as usual
 * <tr><td>Something that has
 *     <td>Undone, while an empty batch asks the stripe under which locks that was changed. It then
 *         runs again, or is left to its caller if it conflicts
 * </table>
 *
 * <h2>Tests</h2>
 *
 * <table>
 * <tr><th>Test <th>Shows
 * <tr><td>{@code DelegationIT}
 *     <td>What travels, refusals, a holder of another version, and the advice
 * <tr><td>{@code CallersContextIT}
 *     <td>A call from a task, from a rendering or under another lock gives what it gives in one JVM
 * <tr><td>{@code DelegationFaultsIT}
 *     <td>The holder killed, the active killed and the caller expired, each in mid-call
 * <tr><td>{@code CallsTest}
 *     <td>The stripe's part, message by message
 * <tr><td>The simulator's {@code Tills}
 *     <td>Under every fault, each call takes effect once. {@code DelegationSabotageTest} shows that
 *         this check can fail
 * <tr><td>{@code DelegationScenariosTest}
 *     <td>With 200 callers, the lock stays put and every wait is short
 * <tr><td>{@code OverloadTest}
 *     <td>A lock that is offered four times what it can serve stays fast and fair, and recovers
 *         from faults
 * <tr><td>{@code CollapseTest}
 *     <td>No crowd, move, long outage, inner lock or time limit collapses a hot lock
 * <tr><td>{@code FindingHolderTest}, {@code WarmHolderTest}, {@code OwnCrowdTest}
 *     <td>Missing copies, a new active and a crowd on the holder's own node slow no hot lock
 * <tr><td>{@code CallRoomTest}
 *     <td>Waiting calls take bounded memory, and keep their order
 * <tr><td>{@code ./oneheap chaos}
 *     <td>Delegated deposits, mixed with plain ones, keep every promise
 * </table>
 */
@NullMarked
package io.oneheap.stripe.delegation;

import org.jspecify.annotations.NullMarked;
