/**
 * The node's membership of a stripe: its connections, its lease, and how far the stripe's stream
 * has come.
 *
 * <h2>The lease</h2>
 *
 * <p>A node renews its lease, of 3 s by default, four times a second, on its network thread, in a
 * frame that is leaving anyway if there is one. It pings each mirror once a second, and the active
 * only when that is silent. It counts from when it sent the renewal, less a tenth for clock drift.
 * With a lapsed lease, locks and reads stall. They go on if it is renewed, and nothing is lost. The
 * lease is checked at each lock, also one that the thread holds already, at each question such as
 * {@code isHeldByCurrentThread} or {@code Thread.holdsLock}, at each moment, and at each unlocked
 * read outside one. Whatever the wall clock gains on the monotonic one is taken off it, which
 * covers a suspended machine.
 *
 * <p>Once the stripe has let the lease expire, or no server has answered for {@code
 * oneheap.timeout}, calls throw. Such an exception, like a refused batch, fails the rest of the
 * thread's section. Its remaining releases throw the same exception at once and publish nothing, so
 * an outer {@code synchronized} cannot save half of the work or hide the cause.
 *
 * <p>A question about a lock that is lost throws. For an explicit lock it also releases the
 * thread's holds, so {@code finally { if (lock.isHeldByCurrentThread()) lock.unlock(); }} leaks
 * nothing.
 *
 * <p>Invalidations can be lost with a connection. So reads stall, even of cached objects, from when
 * the link to the active closes until the next welcome, and while the active has been silent for
 * 0.4 s. A silent server is given up after 2 s, and after twice as long for each check-in in a row
 * that it leaves unanswered, up to 26 s.
 *
 * <p>A node keeps a quiet connection to each mirror, and checks in with a new active as soon as
 * that announces itself. It keeps its grants and resends its unacknowledged batches. It also keeps
 * the copies that have not changed. If the stripe has lost changes that the node has seen, as after
 * a rollback, it rejects the node. Calls that need it then time out, until the node is restarted or
 * the data is put back.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.link;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
