/**
 * Java objects on top of a node. Whatever a program does to a shared object works, or throws at
 * once with the cause and the remedy.
 *
 * <p>The packages are layers, and each uses only those before it: {@code spi}, {@code jvm}, {@code
 * types}, {@code sharing}; then {@code calls}, {@code arrays} and {@code monitors}; {@code fields};
 * the features {@code collections}, {@code atomics}, {@code coordination} and {@code delegation};
 * and {@code boot}. None of them is for programs.
 *
 * <h2>Stack overflows and lack of memory</h2>
 *
 * <p>A {@code StackOverflowError}, an {@code OutOfMemoryError} or an undeclared checked exception
 * may strike at any call. Afterwards the thread is sound, or the node has left the heap. A release
 * that returns is saved.
 *
 * <table>
 * <tr><th>What happens <th>What follows
 * <tr><td>The program's own code throws
 *     <td>As in one JVM: the block ends, saves its writes and frees its lock. {@code atomically}
 *         drops its writes
 * <tr><td>The stack is nearly full as the thread takes a lock, writes or loads a class
 *     <td>{@code StackOverflowError}, before anything has changed. The thread can go on
 * <tr><td>The stack overflows within a change to a collection
 *     <td>The error, and then {@code BatchRefusedException} from the section's releases. Its
 *         unpublished writes are dropped
 * <tr><td>Memory runs out in the node's own work, or in a call on a shared collection by a thread
 *         with unpublished writes
 *     <td>The node leaves the heap
 * <tr><td>Memory is so full that the JVM ends a {@code synchronized} block without running its
 *         handlers
 *     <td>The node leaves the heap, within 3 seconds or at the thread's next block
 * <tr><td>The same, in {@code atomically}, {@code snapshot}, or a call on a concurrent collection,
 *         an atomic or a volatile field
 *     <td>The node leaves the heap at once
 * <tr><td>A thread ends while it holds an explicit lock
 *     <td>As in one JVM, the lock stays held. The node logs a warning. Evicting the node frees the
 *         lock, and drops the thread's unsaved writes
 * <tr><td>The weaver runs out of memory
 *     <td>The class's use throws that error, and a later use loads it
 * <tr><td>The JVM has no memory to hand a class to the agent
 *     <td>The process prints one line and ends with status 1, since the class would be unwoven. If
 *         one class on the boot class path loads another, that can take 0.1 s
 * </table>
 *
 * <h2>Stack</h2>
 *
 * <p>A thread overflows somewhat earlier than on a plain JVM, because OneHeap first makes sure that
 * it has room to finish.
 *
 * <table>
 * <tr><th>Before <th>Room
 * <tr><td>An unshared monitor, or writing a slot again
 *     <td>8 KiB
 * <tr><td>Any other write, or a read that misses the cache
 *     <td>20 to 24 KiB
 * <tr><td>A shared lock or a snapshot
 *     <td>28 KiB
 * <tr><td>{@code atomically}, a wait, or sharing an object
 *     <td>36 KiB
 * <tr><td>Loading a class that is not the JDK's
 *     <td>48 KiB
 * </table>
 *
 * <h2>A node that has left</h2>
 *
 * <p>It logs the error once, at level {@code ERROR}, and sends nothing more. Other nodes get its
 * locks when its lease expires. Each later call throws {@code HeapUnavailableException}, and one
 * that was under way throws {@code OutcomeUnknownException}. Both have the error as their cause.
 *
 * <p>The node does not rejoin, so restart the process. With {@code -XX:+ExitOnOutOfMemoryError}, a
 * supervisor can do that at once.
 *
 * <h2>Limits</h2>
 *
 * <ul>
 *   <li>After "failed reallocation of scalar replaced objects", the JVM skips the {@code finally}
 *       blocks of compiled methods. As in one JVM, an explicit lock then stays held.
 *   <li>As in one JVM, a class whose initializer overflows stays unusable.
 * </ul>
 */
@NullMarked
package io.oneheap.runtime;

import org.jspecify.annotations.NullMarked;
