/**
 * The connections of nodes and operators, and the view that joins them to the features.
 *
 * <h2>Leases</h2>
 *
 * <p>A lease lasts 3 seconds, or as long as the active's {@code lease.length} says. Choose a longer
 * one if nodes pause for long, and a shorter one to free a dead node's locks sooner. It can change
 * in a rolling restart: the log keeps the longest lease that a node may hold, and a new active
 * waits that out once.
 *
 * <p>The active answers a renewal once a record that it appended afterwards is saved, so a deposed
 * active renews nothing.
 *
 * <p>A node expires when it has been silent for a whole lease, or when it leaves. Two kinds of time
 * do not count: a pause of the active beyond 100 ms, and any stretch beyond 250 ms in which records
 * wait and none is saved. A node is not silent while bytes of a long frame are arriving.
 *
 * <p>The active ignores a node from the moment it logs the expiry, and gives out the node's locks
 * once that record is saved. So each batch is either in the log before its locks move, or never
 * takes effect. Clocks decide only when that happens.
 *
 * <h2>Check-in and failover</h2>
 *
 * <p>On every new connection a node claims its grants, resends its unacknowledged batches, and
 * sends a Bloom filter of its copies. It gives up its idle read grants beyond the first 32,768. The
 * active waits until a record appended after all that is saved. Then it:
 *
 * <ol>
 *   <li>sends the unconfirmed batches' stamps and refusals, and a welcome with the last batch
 *       number;
 *   <li>takes back the grants that were not claimed, and repeats any recalls;
 *   <li>reads whatever the node sent in the meantime.
 * </ol>
 *
 * <p>Every server notes the last 524,288 changes to objects, or fewer in a small Java heap. From
 * those the active invalidates the copies that the node has missed a change to, and the node keeps
 * the rest. If it has missed more, or the server has just loaded a snapshot, each copy is rechecked
 * by stamp on its next use.
 *
 * <p>The node reads its copies from the welcome on, and hears of every change that passes its
 * filter. Meanwhile the active asks 16 nodes at a time for their copies' names and covers, in
 * slices of 16,384 objects. A node's covers and calm objects on that stripe count again after its
 * last slice. After the last node's, a new active logs "View N has recovered", with the times of
 * these steps. Below level 3, the check-in itself names up to 131,072 runs.
 *
 * <p>A new active knows the live incarnations from the log, and gives each a full lease. A claimed
 * write grant can be used and passed on at once. Any other lock waits for the missing nodes that
 * may hold it, until they have checked in or expired. So a free lock is granted at once. {@code
 * ./oneheap status} shows how many are missing. A look-up or a volatile read does not wait: it
 * reads the latest saved state with no lock, which takes a round trip and a save each time.
 *
 * <p>Once locks have waited for 3 s, the active closes the connection of each check-in that has
 * over 512 read grants and named runs, but only once. That node checks in again with at most 256
 * idle read grants and 256 runs, and asks for the rest as it needs them.
 *
 * <p>A node reports the last era that it was told of, and the stamps that it has seen. The stripe
 * remembers where each of its latest 4,096 eras ended. If it never had the node's era, or ended it
 * short of those stamps, it has lost saved data, and rejects the node until that is restarted or
 * the data is put back. On several stripes, each rejection restarts the grace, so that no stripe
 * frees what only the lost changes link.
 *
 * <p>Stripes check each other in the same way. Each active saves how far the others have got, which
 * it hears every 0.4 s, and shows that to each of their servers. A stripe that lacks it serves no
 * node and takes no part in garbage collection, until its latest data is put back or the heap is
 * recovered. A server that starts as the active waits up to 3 s for the other stripes to call.
 * After that a stripe that is down holds up nobody, and is heard when it returns.
 *
 * <p>A node may take long to send its check-in, and the active long to read them all. So the active
 * tells a node that it is heard while its bytes arrive. Once one round over the sockets has taken
 * 50 ms, the active stops its timers, and another thread shows the nodes and the mirrors that it is
 * alive.
 */
@NullMarked
package io.oneheap.stripe.session;

import org.jspecify.annotations.NullMarked;
