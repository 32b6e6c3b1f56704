/**
 * Moves partitions from one stripe to another while both serve.
 *
 * <h2>Moving partitions</h2>
 *
 * <p>Every id names one of 1,024 <i>partitions</i>. A <i>move</i> takes some of them, with their
 * objects and locks, from one stripe, the <i>source</i>, to another, the <i>target</i>. The heap
 * serves meanwhile, and threads keep the locks that they hold. {@code docs/operating/growing.md}
 * has the commands.
 *
 * <h2>What a move does</h2>
 *
 * <table>
 * <tr><th>Step <th>What happens <th>What callers notice
 * <tr><td>Copy
 *     <td>The source sends each object, and then each change. The target logs them, and hides them
 *         from readers
 *     <td>Nothing
 * <tr><td>Wait
 *     <td>Until no older {@code heap.snapshot} is open on either stripe, and no older moment has
 *         been read for 5 s. From level 2, an older moment that is only open counts too, for up to
 *         30 s
 *     <td>Nothing
 * <tr><td>Lull
 *     <td>Each node ends its calls, and then its batches on the source. From level 4 it takes back
 *         the calls that have not begun. Reads and locks go on. No try begins or lasts while a node
 *         has been silent for 0.5 s, plus a quarter of the time that the move has waited
 *     <td>Shipped and delegated calls wait, and so does a section that could be shipped, unless its
 *         lock is on its node. Then those releases wait too, for 250 ms at most in the first try
 * <tr><td>Give
 *     <td>The target saves that it is ready. One record on the source then decides the move, and
 *         gives the partitions a higher <i>tenure</i>
 *     <td>
 * <tr><td>Take
 *     <td>The target saves that too. Each node connects to both stripes again, and checks in
 *     <td>Both stripes stall for that long. Cached copies of the moved objects are rechecked at
 *         their next use
 * <tr><td>Erase
 *     <td>The source removes its copy, once every stripe knows the new owner
 *     <td>Nothing
 * </table>
 *
 * <p>No garbage is collected from the copy to the end of erasing. If a stripe is three quarters
 * full, the commands let a cycle run between moves.
 *
 * <p>A node's stall grows with its cache and its grants, as in a failover. The journal has a timed
 * resize.
 *
 * <h2>Faults</h2>
 *
 * <table>
 * <tr><th>Fault <th>Effect
 * <tr><td>Either active fails before the give
 *     <td>The move is called off, and the target erases its copy
 * <tr><td>The source fails after it
 *     <td>The target hears of it from the next active, or from any node that knows
 * <tr><td>A call or a node is slow
 *     <td>The lull ends after 2 s, and each further one waits 2 s longer, for up to 30 s in all
 * <tr><td>Batches are slow
 *     <td>The lull ends, and the next holds them for twice as long, up to 4 s
 * <tr><td>A node joins or loses a connection during the lull, or it waits for a stripe that is away
 *     <td>The lull ends, and the source tries again, for up to 30 s
 * <tr><td>A node is dead, or reaches only one of the two stripes
 *     <td>The move waits until both have the same nodes
 * <tr><td>A node dies just after the lull
 *     <td>Its own locks wait for its lease. So do all moved locks that nobody declares, if the
 *         target fails over, or the source could not tell it who has them
 * <tr><td>A node expires on both stripes, misses the move, and has batches with no result
 *     <td>It uses the target at once, but the objects of those batches only once it has heard from
 *         the source, or those batches have waited out the time limit
 * </table>
 *
 * <p>The target has no past of the objects from before the copy. So a call that reads one moment,
 * pauses for over 30 s (5 s at level 1) and spans the copy may find its moment lost. For a section
 * that old, the check on lost updates knows only each moved object's common locks.
 *
 * <p>A backup may run during a move. After {@code oneheap recover}, each partition follows the last
 * move that any survivor knows of, and its owner logs a warning if it had lost that move. {@code
 * docs/internals/protocol.md} has the safety rules.
 */
@NullMarked
package io.oneheap.stripe.moves;

import org.jspecify.annotations.NullMarked;
