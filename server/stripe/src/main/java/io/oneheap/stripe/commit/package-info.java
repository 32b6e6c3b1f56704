/**
 * Batches: how the active logs them, and the saved state that every server builds from the log.
 *
 * <h2>What is saved</h2>
 *
 * <table>
 * <tr><th>Record <th>Effect
 * <tr><td>join
 *     <td>An incarnation is live
 * <tr><td>batch
 *     <td>Its result is decided; if accepted, it changes the objects
 * <tr><td>speculation
 *     <td>A batch with what its section read, which each server checks first
 * <tr><td>blocked batch
 *     <td>It uses up the number of a batch that is turned away
 * <tr><td>keep locks
 *     <td>The locks under which these objects change are remembered, for a slow section
 * <tr><td>part, outcome
 *     <td>A part of a batch over several stripes is prepared or refused; it is applied or dropped
 * <tr><td>bar, forget commit
 *     <td>A part that has not come will be refused; nobody will ask about these commits again
 * <tr><td>calls
 *     <td>A delegated call is declined, or its caller's answers are confirmed or forgotten
 * <tr><td>expiry
 *     <td>An incarnation has ended
 * <tr><td>lease
 *     <td>The longest lease that a node may hold
 * <tr><td>level
 *     <td>The level that an operator has raised the stripe to
 * <tr><td>ceiling
 *     <td>On several stripes, the stamp at which the next active starts
 * <tr><td>stripes
 *     <td>A newer list of stripes
 * <tr><td>in use
 *     <td>These other stripes have had a node, so one that starts empty has lost its data
 * <tr><td>seen
 *     <td>Another stripe has saved this stamp in this era, so one that lacks it runs on older
 *         directories
 * <tr><td>recovered
 *     <td>A survivor's log ends here, so the ids, types and tokens that may be lost are skipped
 * <tr><td>token era
 *     <td>Later grants get higher tokens
 * <tr><td>tokens used
 *     <td>A program has asked for a fencing token, so a restore must allow for that
 * <tr><td>uptime
 *     <td>How far the stripe's count of elapsed time is ahead of one server's monotonic clock,
 *         until that machine reboots, or of its date. Web sessions expire by it
 * <tr><td>doubt, grace, promise, verdict, free
 *     <td>The steps that remove garbage
 * <tr><td>tenures
 *     <td>Which stripe owns each partition that has moved
 * <tr><td>move
 *     <td>A target expects partitions, stores a piece of them, is ready, or drops them; a stripe
 *         erases what it does not own
 * <tr><td>listing
 *     <td>Which locks a node may hold
 * <tr><td>no-op
 *     <td>None, but saving it shows that a mirror still follows this view
 * </table>
 *
 * <p>Every server applies a record only once it is saved, and the active answers from applied state
 * alone, except that an early hand-off's grant brings unsaved batches. Nodes declare their grants,
 * requests and copies to each new active.
 *
 * <h2>Batches</h2>
 *
 * <p>The active checks a batch's whole encoding, gives it the next stamp and logs it. A number that
 * it has already logged is a resend, and is skipped. The result is decided when the record is
 * applied, so all servers reach the same one:
 *
 * <table>
 * <tr><th>Result <th>When
 * <tr><td>{@code ABORTED}
 *     <td>It met an undecided part, and is turned away. Or it is a speculation that was blocked
 * <tr><td>{@code DEPENDS_ON_REFUSED}
 *     <td>One of the node's batches that it names as dependencies was refused
 * <tr><td>{@code CONFLICT}
 *     <td>It would overwrite another node's change, which its writer never saw. Or it is a
 *         speculation whose reads have changed
 * <tr><td>{@code COLLECTED}
 *     <td>It stores or changes an object that was collected, or never existed
 * <tr><td>{@code OBJECT_TOO_LARGE}
 *     <td>An object would pass 32 MB
 * <tr><td>{@code STORE_FULL}
 *     <td>It would grow the store, which was at capacity when this one was logged, counting what
 *         the unsaved batches will add
 * <tr><td>saved
 *     <td>Otherwise
 * </table>
 *
 * <p>A batch is applied in one step, so other requests wait for it: a second or more if it has a
 * million objects. The servers do not suspect each other meanwhile.
 *
 * <p>The last batch to find room can take the store past its capacity. One whose new objects and
 * slots would pass it by more than an eighth, and by more than 32 MB, is refused. While the store
 * has room to spare, short unsaved batches go uncounted, as long as together they can add at most
 * 1/64 of the capacity.
 *
 * <p>The stripe keeps each incarnation's last batch number, and its refusals until the node
 * confirms them. That answers any resend in any view. It also keeps the stamps of the unconfirmed
 * batches, to tell the node's own changes from those of others. It keeps all that for the latest
 * 100,000 expired incarnations; an older one is told that its results are forgotten.
 */
@NullMarked
package io.oneheap.stripe.commit;

import org.jspecify.annotations.NullMarked;
