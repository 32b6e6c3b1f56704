/**
 * Grants, the queues for them and their tokens.
 *
 * <h2>Locks</h2>
 *
 * <ul>
 *   <li>A grant is for reading or writing, and stays with its node until recalled, for another node
 *       or for memory. A lock that nobody has or awaits takes no memory.
 *   <li>Nodes queue in order of arrival. The head of the queue recalls each holder in its way, down
 *       to a read grant if it only wants to read. Readers at the head are granted together.
 *   <li>A reader that wants to write queues like anyone else, and keeps its read grant until
 *       recalled.
 *   <li>A return names its grant's token, so it cannot cancel a later grant that crossed it.
 *   <li>On a heap of one stripe, a return may ride behind unsaved batches. The lock passes on when
 *       their results are saved.
 *   <li>A write grant that is recalled as it comes passes on early, on any number of stripes: once
 *       two servers hold its batches in memory. Meanwhile the next node gets its copies, and wakes
 *       its thread if it has only one waiting. The grant brings up to 256 batches and 64 KB. It
 *       waits for the save if one is a run, a speculation or a part, or if the next node wants only
 *       to read.
 *   <li>A node that returns a lock to a lone writer may stay queued as its <i>lender</i>. That
 *       request recalls nothing, and is dropped as soon as anyone else queues.
 *   <li>A look-up may bring a <i>guess</i> at the write lock of the entry's value. It is queued
 *       only if nobody else is, and is dropped in the same way. The holder returns the lock once
 *       none of its own threads wants it.
 *   <li>A broken connection loses its place in every queue and keeps its grants. A node may also
 *       withdraw a request. Either way, the recalls that it caused are called off.
 *   <li>A queued node may <i>probe</i>, for {@code tryLock}. Each holder in turn then returns the
 *       lock, or says that a thread is using it. While another stripe is away, a plain wait probes
 *       too, to learn whether it may go on waiting.
 *   <li>A node's slow log may ask who has a lock. The active names up to eight holders, and passes
 *       on what each says of its thread. Any of that may be lost.
 * </ul>
 *
 * <p>Tokens rise with every grant, across views, which makes them fencing tokens. The high bits are
 * an <i>era</i> saved in the log. Each view opens a new one, and so does every 2²⁵th grant. A
 * view's era is at least the time in seconds, up to the year 2100. {@code restore} and {@code
 * recover} go on 80 years ahead of their clock, beyond all of those, so tokens also rise after
 * those.
 */
@NullMarked
package io.oneheap.stripe.locks;

import org.jspecify.annotations.NullMarked;
