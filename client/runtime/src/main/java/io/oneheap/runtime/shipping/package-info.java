/**
 * Runs a locked section on the node that has its lock: a hot one by itself, under guards, or a
 * method that is marked {@link io.oneheap.Delegated}.
 *
 * <h2>What travels</h2>
 *
 * <table>
 * <tr><th>Argument, result or field of an exception <th>How
 * <tr><td>A value, such as a number, a string, an enum or {@code List.of}
 *     <td>Copied. An argument that comes back is the caller's own, and so is a constant that both
 *         nodes have alike
 * <tr><td>A shared object, or one that the body has stored in a shared object
 *     <td>By reference
 * <tr><td>An unshared record of these
 *     <td>Copied, with no constructor
 * <tr><td>An exception of the JDK or the agent's packages, with no suppressed ones
 *     <td>Copied, with its message, causes and fields, and up to 32 frames of the body's trace. One
 *         from a {@code static final} field is the caller's own
 * <tr><td>Anything else, or more than about 64 KB
 *     <td>The call takes the lock as plain {@code synchronized} does
 * </table>
 *
 * <p>So the last case works exactly as in one JVM, but gains nothing. The node logs a warning, once
 * for each method. If it is the result that cannot travel, the holder undoes the body first.
 *
 * <h2>What is refused</h2>
 *
 * <p>A refusal is an {@code UnshareableException} that names the method. Unless it says otherwise,
 * it is the same wherever the body runs.
 *
 * <table>
 * <tr><th>The method <th>When
 * <tr><td>Is static, is not {@code synchronized}, or calls {@code wait}
 *     <td>On each call, before it starts
 * <tr><td>Waits in a method that it calls, or takes another shared lock
 *     <td>At that point. The thread's unpublished writes are dropped
 * <tr><td>On the holder, starts a library's static initialiser, which starts one of yours, which
 *         takes the method's own lock
 *     <td>In that initialiser. Use the class once as the node starts
 * <tr><td>Is abstract or native
 *     <td>The agent prints a line as the class loads. Mark the implementations
 * </table>
 *
 * <p>Volatile fields, atomics, concurrent collections, shared queues and {@code removeRoot} all
 * take a lock of their own, so a body cannot use them. Plain collections work.
 *
 * <h2>When a call fails</h2>
 *
 * <table>
 * <tr><th>A call throws <th>Its effect
 * <tr><td>{@code LeaseExpiredException}, {@code HeapUnavailableException},
 *         {@code BatchRefusedException}
 *     <td>None
 * <tr><td>{@code PartlySavedException}, {@code LaterBatchRefusedException}
 *     <td>None, but the caller's earlier writes are saved
 * <tr><td>Any other {@code OutcomeUnknownException}: no server for the timeout, or the node was
 *         away for 30 s past its lease
 *     <td>Once, or none
 * <tr><td>An exception that says that the call took effect: this node cannot load its result or
 *         exception
 *     <td>Once
 * </table>
 *
 * <h2>Two batches in place of one</h2>
 *
 * <p>In the booking example, {@code SeatStep} has both forms. The plain one saves a seat and its
 * cart together. The delegated one takes the seat before it notes it in the cart, and removes it
 * from the cart before it frees it. A crash in between never sells a seat twice, but can strand
 * one.
 *
 * <p>{@code BookingService.freeStrandedSeats} frees each seat that its session's cart lacks, under
 * that session's lock. No late call can undo its work, since a node that has lost the session's
 * lock has expired, and its calls are refused.
 *
 * <h2>What changes for the program</h2>
 *
 * <ul>
 *   <li><b>The body may run on another node, on another thread, and more than once.</b> Only its
 *       changes to shared objects take effect once. Keep statics, transient fields, thread-locals,
 *       local locks and I/O out of it: a body that takes a local lock which its callers hold can
 *       deadlock. In a rolling deploy, either version of the body may run.
 *   <li><b>The caller's earlier writes are saved first</b>, as at a release, so the body sees them.
 *       If there are none, that costs nothing. A caller's writes and the body's are therefore two
 *       batches; see the example.
 *   <li><b>The body is one atomic batch.</b> If it throws, its writes up to there are saved, as in
 *       one JVM. It may call the object's other synchronized methods, and {@code notifyAll}.
 * </ul>
 */
@NullMarked
package io.oneheap.runtime.shipping;

import org.jspecify.annotations.NullMarked;
