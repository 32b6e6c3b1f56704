/**
 * The cache that all nodes share: a concurrent map whose entries carry their times. Each read
 * checks those, so sweeping only frees room, and no answer rests on it.
 *
 * <h2>Caches</h2>
 *
 * <p>Use {@code heap.cache} for results that all nodes may reuse for a while.
 *
 * <pre>{@code
 * ConcurrentMap<Route, Fare> fares = heap.cache("fares", Duration.ofMinutes(5), 100_000);
 * Fare fare = fares.computeIfAbsent(route, database::fareOf);   // One thread of one node loads it.
 * }</pre>
 *
 * <p>A cache is a shared {@code ConcurrentHashMap} whose entries expire. It takes the same keys and
 * values, a read is never stale, and a write is a release. A hit sends nothing once the node has
 * read that key. The map itself is each node's own, so ask for it by name and do not store it.
 *
 * <table>
 * <tr><th> <th>Behaviour
 * <tr><td>Life
 *     <td>Counts from when the last write to the key began, or its function returned. Reads do not
 *         extend it. Each entry has the life that its writer asked for
 * <tr><td>An expired entry
 *     <td>Is absent for every call. An iterator judges an entry in {@code hasNext}, and any other
 *         walk as of its start. Times follow the executor's clock
 * <tr><td>{@code maxEntries}
 *     <td>About a second after the cache has passed it, the oldest writes are removed until about
 *         nine tenths are left. The latest call on any node sets it
 * <tr><td>Writers that outrun that
 *     <td>Once the stored entries, expired ones too, are over by half and by 10,000, a write that
 *         holds no shared lock is slowed by 0.1 s. While the cache still grows, that doubles, up to
 *         12.8 s
 * <tr><td>A key whose place has changed
 *     <td>Makes misses throw until it expires. A key whose class is gone equals no other
 * <tr><td>A write or a load in a task or another atomic body
 *     <td>Keeps its key's lock until the body ends, as a map's does. So use keys in one order
 * <tr><td>{@code size}
 *     <td>Reads every entry, to leave out those that have expired
 * </table>
 *
 * <p>One node at a time sweeps a cache, and another takes over within 6 s of its death. A sweep
 * reads every entry: twice in a life, and whenever the limit is passed. It leaves a key that is in
 * use for the next sweep. Every node that has asked for a cache keeps a sleeping thread for it, so
 * use a fixed set of names. To delete one that no running node has asked for, call {@code
 * heap.removeRoot("oneheap/cache/" + name)}.
 */
@NullMarked
package io.oneheap.runtime.cache;

import org.jspecify.annotations.NullMarked;
