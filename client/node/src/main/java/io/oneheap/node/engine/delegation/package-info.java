/**
 * Delegated calls: those that this node's threads make, and those that it serves.
 *
 * <h2>Speculation</h2>
 *
 * <p>Sections under one lock often touch different parts of what it guards, as two buyers of
 * different seats do. So when several nodes use a lock, a thread first runs its section without it,
 * on cached copies. The stripe saves the result only if the lock is free and all that the section
 * has read is still so. The section then costs one save, like any change, or two across stripes,
 * and no other node's pause holds it up.
 *
 * <pre>{@code
 * synchronized (seatMap) {
 *   if (holders[seat] == FREE) {   // This element is checked.
 *     holders[seat] = buyer;
 *     freeCount--;                 // An addition: any value will do.
 *   }
 * }
 * }</pre>
 *
 * <p>A refused run leaves no trace, and the section runs again or is shipped. So speculation
 * changes speed, not results. {@code -Doneheap.shipping=false} turns both off. {@code
 * heap.statistics().sectionsSpeculated()} counts the sections that it has saved.
 *
 * <h2>When a section speculates</h2>
 *
 * <table>
 * <tr><th> <th>Condition
 * <tr><td>The section
 *     <td>Could be shipped, and is a block or a method. It first speculates after 64 calls on such
 *         locks
 * <tr><td>The lock
 *     <td>Has lately left this node without being reused, or a section on it was shipped from or to
 *         here
 * <tr><td>The thread
 *     <td>Holds no lock, or its outermost is a write lock. It has under 64 locks and drafts, has
 *         read under 131,072 objects, and no part in a signal
 * </table>
 *
 * <p>A run is dropped, and the section shipped, if it:
 *
 * <ul>
 *   <li>Traps, throws, logs, prints, or writes nothing.
 *   <li>Takes another lock than its own or its thread's, as a concurrent collection or an atomic
 *       does.
 *   <li>Reads an object on another stripe than its lock's, which neither it nor its thread has
 *       changed.
 *   <li>Reads the clock, since a section that reads a later time could be saved first.
 *   <li>Gives a shared array to the JDK as an {@code Object}, or needs this node to hash a stored
 *       key, or build a value, from an object's fields.
 *   <li>Uses over 64 objects, or makes over 1,024 reads and writes.
 *   <li>Calls a method with a loop other than {@code for (int i = …; i < bound; i++)} or a
 *       for-each, an iterator of the named packages, or a stream's {@code iterate} or {@code
 *       generate}.
 *   <li>Iterates a collection that it has changed, calls a map entry's {@code setValue}, or removes
 *       by a condition.
 * </ul>
 *
 * <p>After three of those in a row, the node skips a growing number of runs of that section, up to
 * 1,024.
 *
 * <h2>What is checked</h2>
 *
 * <table>
 * <tr><th>The section has <th>It is refused if
 * <tr><td>Read or set a field, or an element of a primitive array
 *     <td>That slot has another value now
 * <tr><td>Only applied {@code +=}, {@code -=}, {@code ++} or {@code --} to an {@code int} or
 *         {@code long} field, and used no result
 *     <td>Never. The stripe adds the difference
 * <tr><td>Used a collection or an array of objects, an object that its thread had used before the
 *         lock, or one on another stripe than the lock
 *     <td>The object has changed at all
 * </table>
 *
 * <p>So a section gains nothing if its thread, inside an outer lock, has just read the guarded
 * object. {@code show.lock.lock()} does that. Keep such a lock in a variable or another object.
 *
 * <p>While a lock <i>rests</i>, its sections are shipped. Rests last 4, 16 and then 64 s.
 *
 * <table>
 * <tr><th>A lock rests <th>If
 * <tr><td>On all nodes, which the active tells
 *     <td>Within a second, clearly over one in five of its runs are refused, or over half of those
 *         inside another lock
 * <tr><td>Again, with no try in between
 *     <td>100 calls are open on it as the rest ends, or it has 5,000 a second
 * <tr><td>On one node
 *     <td>About 16 runs in a row are refused there. No section runs more often
 * </table>
 *
 * <p>A node that has been alone on a lock for 9 runs and 0.1 s is granted it.
 *
 * <h2>Why it is safe</h2>
 *
 * <table>
 * <tr><th>Rule <th>Where
 * <tr><td>A run has the guards of a shipped section, and inputs that are shared or immutable. Its
 *         writes stay in its {@code Speculation}, and its thread can reach no other copy, nor the
 *         engine
 *     <td>{@code Speculating}, {@code Traps}
 * <tr><td>It leaves nothing on its node that other threads rely on, such as a hash index made from
 *         old copies
 *     <td>{@code NodeWideState}
 * <tr><td>Its copies may be of different ages. So nothing that it throws is shown, and it enters no
 *         loop that might not end
 *     <td>{@code Speculating}, {@code EndlessLoops}
 * <tr><td>It leaves as its node's own batch, with its thread's drafts, so it takes effect once. No
 *         thread depends on that batch, and a refusal gives the drafts back
 *     <td>{@code Speculations}, {@code Window}
 * <tr><td>The active blocks it while any node has or awaits the lock, or may have it after a
 *         failover. It recalls another node's write grant. Otherwise it grants the lock to nobody
 *         until the batch is saved
 *     <td>{@code LockTable}
 * <tr><td>Every server checks the reads and works out the additions as it applies the batch. So the
 *         batch is what the section would write under the lock at that place in the log
 *     <td>{@code ReadCheck}
 * <tr><td>Across stripes, the others check the objects that it changes there, and reserve them
 *         until the outcome. Only then does the deciding part leave, if its window has room. It is
 *         blocked while an undecided part has its lock or any of its objects
 *     <td>{@code Attempt}, {@code BatchLogger}, {@code OpenParts}
 * <tr><td>The other parts name the deciding one by a ticket. A stripe that is asked about a ticket
 *         bars it for good, and a deciding part is kept like any commit
 *     <td>{@code SavedParts}
 * <tr><td>Writes to objects that the thread had used are drafts, and are checked for lost updates
 *         as any are. The thread's later writes are checked against the run's reads
 *     <td>{@code Speculations}
 * <tr><td>While such a draft is unsaved, no other thread of its node writes that object: a later
 *         one waits, and an earlier one stops the run. So a refused run fails nobody
 *     <td>{@code ObjectAccess}, {@code Speculations}
 * <tr><td>Its other writes count as another node's: they outdate its node's copies ahead of the
 *         result, and that node's later batches have their bases compared
 *     <td>{@code CopyTracker}, {@code UnconfirmedBatches}
 * </table>
 *
 * <p>{@code SpeculationIT} runs the sections of {@code ShippingIT} this way, and {@code
 * UncheckedSpeculationIT} those that use what no read set lists. The simulator's {@code Train}
 * checks the rules under faults, on one stripe and on several, and {@code SpeculationSabotageTest}
 * shows that those checks can fail.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.delegation;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
