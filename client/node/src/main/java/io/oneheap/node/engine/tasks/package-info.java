/**
 * Orders a task's reads and writes after those of the thread that handed it over.
 *
 * <h2>Tasks and other threads</h2>
 *
 * <p>Read this if code under a shared lock uses a parallel stream, an executor or another thread. A
 * block's writes are <i>drafts</i> until it leaves its lock. <b>Only the block and its tasks see
 * them.</b> Any other thread of the node that reads one waits until it is saved.
 *
 * <pre>{@code
 * synchronized (show) {
 *   seats.forEach(seat -> seat.sold = true);
 *   long sold = seats.parallelStream().filter(seat -> seat.sold).count(); // All of them.
 * }
 * }</pre>
 *
 * <p>Three habits avoid the waits and exceptions below:
 *
 * <ul>
 *   <li>Have a task return its result, and let the block write it.
 *   <li>Signal other threads, and send confirmations, after the block.
 *   <li>Do a block's slow work, and borrow its connections, before its first write.
 * </ul>
 *
 * <h2>What counts as a task</h2>
 *
 * <p>A <i>task</i> is code that a thread, its <i>parent</i>, hands over. It reads the parent's
 * drafts as they are at the time, until the parent leaves its last shared lock. So do its own
 * tasks.
 *
 * <table>
 * <tr><th>Task <th>The parent is the thread that
 * <tr><td>A part of a parallel stream, or a {@code ForkJoinTask}
 *     <td>Forks or submits it
 * <tr><td>Work for a {@code ThreadPoolExecutor}, the JDK's or Tomcat's, or for a {@code Timer}
 *     <td>Submits or schedules it
 * <tr><td>A {@code FutureTask} or a stage of a {@code CompletableFuture}, on any executor
 *     <td>Makes it
 * <tr><td>A platform or virtual thread
 *     <td>Starts it
 * <tr><td>A {@code Runnable} or {@code Callable} in an unshared queue of
 *         {@code java.util.concurrent}
 *     <td>Puts it in, unless it had taken it from there
 * <tr><td>A Kotlin coroutine
 *     <td>Starts or resumes it. The end of a {@code delay} adds no parent
 * </table>
 *
 * <h2>Other readers</h2>
 *
 * <p>The block may be waiting for the reader, so a wait has a limit. It also ends once the node
 * sees a deadlock. No limit that ends in an exception counts a pause, an outage or a wait for a
 * dead node's locks: see {@link io.oneheap.node.engine.locks.DeadlockClock}.
 *
 * <table>
 * <tr><th>The reader <th>Waits up to <th>And then
 * <tr><td>Has had a <i>signal</i> from the block since the write
 *     <td>5 s
 *     <td>Throws {@code UnshareableException}. Hand the work over as a task, or signal after the
 *         block
 * <tr><td>Has not
 *     <td>1 s, counted from the block's first reader. Or until the block waits at an unshared queue
 *         or semaphore from which the reader has taken, as at an empty pool
 *     <td>Gets the saved value
 * </table>
 *
 * <p>A signal is anything unshared by which the application orders its threads: a queue, latch,
 * future, condition, flag, counter, lock or concurrent collection. It passes on from thread to
 * thread. The agent does not see a socket, or a library's own lock, flag or queue.
 *
 * <p>A web page that reads several objects may wait for a block on each.
 *
 * <p>A shipped section or delegated call runs in place if it reads an object that has a signalled
 * write, or an argument that has any unsaved one.
 *
 * <h2>Writing in a task</h2>
 *
 * <p>A task inherits no locks, so it takes its own. It never saves ahead of the drafts that it has
 * read. A task of {@code heap.atomically} counts as having read all the body's. That leaves out a
 * {@code Runnable} that a hand-written worker takes from a queue after the body has ended.
 *
 * <table>
 * <tr><th>At the task's release, those drafts are <th>What happens
 * <tr><td>Published
 *     <td>It publishes behind that batch, and fails if that fails
 * <tr><td>Still drafts
 *     <td>It waits with its locks held, and after 2 s throws {@code UnshareableException}. Have the
 *         task return a result for the parent to write
 * <tr><td>Dropped
 *     <td>It throws {@code BatchRefusedException}, once
 * </table>
 *
 * <p>If an atomic body throws, each of its tasks and of their tasks is refused once, however late
 * it writes. A coroutine is one task through all its suspensions. Once a task or one of its
 * subtasks has been refused, what they hand over next can save, unless it is a fork. So the work
 * can be repeated.
 *
 * <p>Reads are told apart by field, array element, index and key. A collection is one piece if the
 * parent has changed its size, or the task goes through it.
 *
 * <p>What a task reads may never be saved.
 *
 * <h2>Moments</h2>
 *
 * <p>A fork reads the moment of the call, rendering or snapshot that forks it. One that locks,
 * waits or reads volatile state moves to a new moment, and so does its caller afterwards. Other
 * tasks have moments of their own. A snapshot's fork cannot write, even if it begins after the
 * snapshot has ended.
 *
 * <p>A wait for a block never ends a moment. So a thread with no drafts waits up to 1 s for a block
 * that has woken it before it opens one. If its moment still cannot show a signalled write, a
 * snapshot starts again, and a call throws.
 *
 * <p>A lock, a counter, a semaphore with spare permits, and an item or a permit that is given back
 * wake nobody. After those, a call waits for the block before it reads a changed object, or begins
 * at one whose lock the block holds. With no shared lock, it also waits up to 1 s before it runs a
 * parallel stream, or counts or iterates a concurrent map. It shows the whole state from before the
 * block if it has done one of those three earlier, or if an object that it has read has changed
 * since.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.tasks;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
