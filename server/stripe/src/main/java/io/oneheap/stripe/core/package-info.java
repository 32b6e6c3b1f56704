/**
 * One server of a stripe, with no threads and no I/O. {@link io.oneheap.stripe.core.ServerCore} is
 * the way in.
 *
 * <p>The promise: a node is shown saved state only, a batch takes effect once at most, and a lock
 * passes on only when every batch written under it has a saved result or can never have one. The
 * one exception is an early hand-off, in which a lock's next holder inherits batches that two
 * servers hold in memory. See docs/internals/protocol.md.
 *
 * <h2>Bounds</h2>
 *
 * <table>
 * <tr><th>What <th>Bound <th>Past it
 * <tr><td>A node's unsaved batches
 *     <td>4 MB, and one more batch
 *     <td>The node waits; one that does not is disconnected
 * <tr><td>All nodes' unsaved batches
 *     <td>64 MB, or a sixteenth of a Java heap under 1 GB
 *     <td>Frames of 64 KB or more wait, and their nodes count as alive
 * <tr><td>Memory that logged changes to objects of 128 KB or more are expected to move
 *     <td>32 MB, and one more batch
 *     <td>Such batches wait unlogged, with all that their nodes send later, and nodes take turns
 * <tr><td>Nodes' frames of 1 MB or more that are arriving
 *     <td>A sixteenth of the direct memory, half as much again for the shorter ones, and one more
 *         frame
 *     <td>The rest of each waits at its node, which counts as alive
 * <tr><td>Undecided parts
 *     <td>128 MB, or an eighth of a Java heap under 1 GB
 *     <td>Parts of 16 KB or more are aborted, and their nodes try again
 * <tr><td>Bytes queued to a node
 *     <td>4 MB
 *     <td>Copies, pages and grants wait, unmade, until it reads
 * <tr><td>
 *     <td>64 MB
 *     <td>Disconnected
 * <tr><td>Bytes queued to all nodes
 *     <td>As for unsaved batches, half as much again for the shorter copies, and one more
 *     <td>Copies of 1 MB or more wait, unmade, and the bound of 4 MB falls to 64 KB
 * <tr><td>Tasks queued for the back
 *     <td>4 MB, or less in a small Java heap, counting 256 bytes for each and what it keeps alive
 *     <td>The front waits
 * <tr><td>Answers that wait for a node to read
 *     <td>1,048,576
 *     <td>Disconnected
 * <tr><td>Locks that one node awaits
 *     <td>1,048,576
 *     <td>Disconnected
 * <tr><td>Bytes between a check-in and its welcome
 *     <td>138 MB
 *     <td>Disconnected
 * <tr><td>Copies in one page of a scan
 *     <td>1 MB, and one more bucket
 *     <td>The page ends early
 * <tr><td>Copies ahead of a walk
 *     <td>What the node allows, up to 2 MB, and one more object's neighbours
 *     <td>The rest are left out
 * <tr><td>Silence on a node's or operator's connection
 *     <td>10 s
 *     <td>Closed
 * <tr><td>Log lines about nodes and connections
 *     <td>50 in 10 s
 *     <td>Counted, and left out
 * </table>
 *
 * <p>A malformed frame closes only its own connection. A disconnected node loses nothing if it
 * checks in again within its lease. A node whose check-in is itself malformed is expired.
 *
 * <h2>The code</h2>
 *
 * <p>{@code server/stripe} is the core, which has no threads and no I/O. {@code server/process}
 * runs it on real sockets and a real disk, and {@code tools/admin} has the operators' client and
 * the console. Nodes' messages are {@code ToStripe} and {@code ToNode} in {@code protocol.message},
 * and operators' are {@code ToServer} in {@code protocol.operator}.
 *
 * <p>These are the packages of {@code io.oneheap.stripe}, in layers. None imports from a row below
 * it.
 *
 * <table>
 * <tr><th>Package <th>Job <th>Start at
 * <tr><td>{@code pipeline}
 *     <td>The queue between the front and the back
 *     <td>{@code Pipeline}
 * <tr><td>{@code settings}, {@code metrics}, {@code log}
 *     <td>Options; counters; the log's records
 *     <td>{@code Records}, {@code Appender}
 * <tr><td>{@code listing}
 *     <td>The log's list of who may hold each lock
 *     <td>{@code HolderList}
 * <tr><td>{@code link}, {@code member}, {@code commit}
 *     <td>Links to other stripes; the nodes and the stream to each; batches and the saved state
 *     <td>{@code OtherStripes}, {@code NodeStream}, {@code BatchLogger}, {@code SavedState}
 * <tr><td>{@code copies}
 *     <td>Who caches or watches what
 *     <td>{@code CopyTracker}, {@code Watchers}
 * <tr><td>{@code locks}
 *     <td>Grants, queues and tokens
 *     <td>{@code LockTable}, {@code Holders}, {@code Reservations}
 * <tr><td>{@code resolver}, {@code delegation}, {@code moments}, {@code garbage}
 *     <td>Asking other stripes about undecided parts; delegated calls; reads of the past;
 *         collection
 *     <td>{@code Resolver}, {@code CallRouter}, {@code PastReader}, {@code GarbageCollector}
 * <tr><td>{@code moves}
 *     <td>Giving and taking partitions
 *     <td>{@code Moves}, {@code Departure}, {@code Arrival}
 * <tr><td>{@code session}
 *     <td>Connections, check-in and leases; builds the features for each view
 *     <td>{@code ActiveView}, {@code Admissions}, {@code NodeSession}, {@code NodeMessages},
 *         {@code Results}
 * <tr><td>{@code core}
 *     <td>Joins all that to the replicated log
 *     <td>{@code ServerCore}
 * <tr><td>{@code backup}, {@code memory}
 *     <td>Restoring into any number of stripes; files and connections in memory
 *     <td>{@code Restriping}, {@code MemoryServer}
 * <tr><td>{@code warmup}
 *     <td>The scratch stripe and its synthetic nodes
 *     <td>{@code ScratchStripe}
 * </table>
 */
@NullMarked
package io.oneheap.stripe.core;

import org.jspecify.annotations.NullMarked;
