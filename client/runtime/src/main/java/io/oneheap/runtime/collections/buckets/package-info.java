/**
 * Concurrent maps of any size, whose entries are in buckets with locks of their own.
 *
 * <h2>ConcurrentHashMap</h2>
 *
 * <p>Each key has its own lock, whether or not it is present.
 *
 * <table>
 * <tr><th>Call <th>Behaviour
 * <tr><td>{@code get}, {@code containsKey}
 *     <td>Never stale. A repeat sends nothing while the node keeps the key's grant
 * <tr><td>{@code put}, {@code compute}, {@code merge} and any other call that changes an entry
 *     <td>Atomic across nodes. Counts as a release: it publishes all the thread's writes, and
 *         returns once they are saved. Inside a block, one whose result is unused may wait for the
 *         block's end
 * <tr><td>{@code computeIfAbsent} or {@code putIfAbsent} on a present key; {@code remove} or
 *         {@code replace} that matches nothing
 *     <td>A read. Publishes nothing
 * <tr><td>{@code size}, {@code isEmpty}, {@code forEach}, a view's {@code toArray} or stream
 *     <td>One moment, with the thread's own writes. Takes no locks, but always asks the servers and
 *         waits for one save
 * <tr><td>An iterator
 *     <td>The same, but weakly consistent
 * <tr><td>{@code putAll}, {@code clear}, and a view's {@code removeIf} or {@code retainAll}
 *     <td>Many entries to a batch, but not atomic. A filter that uses the map finds its earlier
 *         removals done
 * <tr><td>{@code search}, {@code reduce}, {@code forEachKey} and kin
 *     <td>Run on the calling thread, a page at a time
 * </table>
 *
 * <p>A call that fails after it has saved some entries throws {@code PartlySavedException} or
 * {@code LaterBatchRefusedException}, here and in a cache or a skip list.
 *
 * <p>The function of {@code compute} or {@code merge} runs under the key's write lock, so it may
 * change shared objects. Two functions that write each other's keys can deadlock. Reads cannot: one
 * that has waited a second for a writer takes the latest saved value instead, here and in
 * copy-on-write and skip-list collections. {@code remove}, {@code replace} and {@code
 * computeIfPresent} wait for the function, as in the JDK.
 *
 * <p>Every node must be able to work out where a key's entry is. So a key is a string, a box, an
 * enum, a value such as {@code UUID}, an object with {@code Object}'s {@code equals}, or a record
 * or immutable collection of those. A {@code Date}, or a class with an {@code equals} of its own,
 * is placed by its {@code hashCode}, which must be the same in every JVM. The parent package says
 * what follows when a key's class changes.
 */
@NullMarked
@OutOfLine
package io.oneheap.runtime.collections.buckets;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
