/**
 * Volatile fields and the JDK's atomic scalars, linearizable across nodes. Each use takes the
 * object's {@code Guard}, so it rests on a grant and is never stale. A write counts as a release.
 *
 * <p>Programs keep the JDK's own classes. When a node first shares one of them, the agent rewrites
 * that class to ask {@link AtomicHooks} about each instance, so no caller can miss the shared
 * value.
 *
 * <h2>Additions inside a block</h2>
 *
 * <pre>{@code
 * synchronized (bank) {
 *   bank.from -= 10;
 *   bank.transfers.incrementAndGet();   // waits for the closing brace
 *   bank.receipts.put(id, 10);          // and so does this, in a ConcurrentHashMap
 *   bank.to += 10;
 * }
 * }</pre>
 *
 * <p>An <i>addition</i> is a write to a shared atomic, volatile field or concurrent collection
 * whose result is unused. It does not split the block around it. It waits, holding no lock, and is
 * saved in one batch with the block's writes and its other additions.
 *
 * <table>
 * <tr><th>Waits, as a statement of its own <th>Is saved at once, with the block's earlier writes
 * <tr><td>A write to a volatile field, outside a constructor
 *     <td>Any call whose result is used, such as a ticket number
 * <tr><td>An atomic's {@code set}, {@code getAndSet}, {@code incrementAndGet}, {@code getAndAdd} and their kin. A
 *         {@code LongAdder}'s {@code add}, {@code increment} and {@code decrement}
 *     <td>{@code compareAndSet}, and a call that takes a function
 * <tr><td>{@code add}, {@code addAll}, {@code offer}, {@code put} or {@code push} on an unbounded concurrent queue
 *         or deque
 *     <td>The same on a bounded, priority or delay queue
 * <tr><td>{@code put}, {@code putIfAbsent}, {@code add} or {@code remove} of one key, in a
 *         concurrent map or set. Also {@code putAll} and {@code addAll}
 *     <td>A {@code remove} of a key with its own {@code equals}, if any part of it can change. In a
 *         skip list, any key but a string, a number or another immutable value of the JDK's, in
 *         natural or reverse order
 * <tr><td>{@code merge} of an immutable value, with a function that is written at the call and
 *         only does arithmetic on its arguments, such as {@code Integer::sum}
 *     <td>A {@code merge} whose function could throw, or use anything else
 * <tr><td>{@code add} or {@code addAll} at the end of a {@code CopyOnWriteArrayList}
 *     <td>Any other change to a concurrent collection, and any to {@code heap.cache}
 * <tr><td>
 *     <td>A write in a library, in a callback from one that the block has called, or under an
 *         unshared monitor that the block has entered
 * </table>
 *
 * <p>Java's ordering holds, because the thread saves its additions, and the writes that it has made
 * so far, before anyone could find them missing:
 *
 * <ul>
 *   <li>before it uses a volatile field, an atomic or anything else of {@code
 *       java.util.concurrent}, apart from a further addition. So it always sees its own;
 *   <li>before it takes or leaves another lock, hands over a task, or waits;
 *   <li>before output, or a call into a library, but for a line to {@code System.out} or {@code
 *       System.err}, and a logger or a meter;
 *   <li>once it has spent 1 s asleep, or in a loop that waits or watches a clock. A sleep that
 *       would pass that time saves first. A pause, a wait for the heap, or computing between two
 *       additions does not count;
 *   <li>every 2 s while it keeps overwriting one value, as a heartbeat does, or keeps adding to one
 *       and makes no plain write. A pause or a fault does not count;
 *   <li>once they are 262,144 calls, or have 1,024 keys or about 8 MiB of new values.
 * </ul>
 *
 * <p>A {@code putIfAbsent}, {@code add} or {@code remove} that finds nothing to change locks no key
 * and shares no value, so many nodes can make it at once. In a skip list that holds only ahead of
 * the block's first addition.
 *
 * <p>So write other output before a block's additions, or after its last write. If a waiting
 * addition fails, so does the rest of its section, and the release throws. If another thread keeps
 * one of their keys for 5 s, as a function of {@code compute} can, they are saved one by one.
 */
@NullMarked
package io.oneheap.runtime.atomics;

import org.jspecify.annotations.NullMarked;
