/**
 * Spring's caches, kept in the heap.
 *
 * <h2>Spring</h2>
 *
 * <p>With the starter and <code>&#64;EnableCaching</code>, the caching annotations use the heap.
 * Null results, any number of arguments, futures and {@code sync = true} all work. {@code sync} has
 * one thread in the cluster load, unless the method returns a future, or is called in a task or
 * another atomic body. The {@code CacheManager} returns a new view of a cache each time, so do not
 * synchronize on one.
 *
 * <p>Results and arguments can become shared, so their classes must be in the agent's packages, and
 * changing one afterwards needs a lock. Records suit best. A call whose result cannot be shared
 * throws {@code UnshareableException}. A result that is a plain list, set or map is copied first,
 * and so are the collections and arrays among the arguments.
 *
 * <table>
 * <tr><th>Case <th>Behaviour
 * <tr><td>An argument cannot be a shared map's key, such as a {@code Pageable}. Or it is a collection
 *         that does not compare by its elements alone, such as an {@code IdentityHashMap}
 *     <td>The method runs each time, and the node logs one warning. Give the annotation a
 *         {@code key}
 * <tr><td>A release changes a key's class
 *     <td>The other version's entries are misses. While both versions run, an eviction with such a
 *         key reads the whole cache, to remove them
 * <tr><td>A release adds or removes a field of a class that a result leads to, or lacks that class
 *         or one of the result's enum constants
 *     <td>The other version's result is a miss, and is replaced. A listed rename changes nothing.
 *         Of the parts that were shared before the call, the first few of each class count, with
 *         all that other cached results have had beside them, but no entries of a concurrent map.
 *         Of a result that an agent before 0.3.1 has stored, only the first few count, and there a
 *         field that this node lacks is no miss
 * <tr><td>A key is evicted during its {@code sync} load
 *     <td>The eviction does not wait. The caller gets the result, which is not stored
 * <tr><td>An argument is changed after the call
 *     <td>A call with the changed one is a miss
 * <tr><td>A miss in a snapshot
 *     <td>The method runs, and its result is not stored, since it may be outdated
 * <tr><td>Your own code keeps a {@code Cache}, and such an outdated miss is never followed by a put
 *     <td>That key's results are not stored through that {@code Cache}, since any put might be that
 *         miss's. After ten minutes, a thread can again fill a miss of its own. Each
 *         {@code getCache} starts afresh
 * <tr><td>A future's key has a part that cannot be copied, and the heap is at level 1
 *     <td>Its result is not stored, since an older node's eviction could not stop it
 * <tr><td>A call in a task or another body of {@code heap.atomically}
 *     <td>Its result or eviction is saved with the body, which locks the key only as it ends. If
 *         another thread has evicted or written the key by then, the result is not stored.
 *         {@code putIfAbsent} and {@code allEntries} lock at once. A miss on another thread between
 *         the body's eviction and its save stores nothing
 * <tr><td>An eviction in any other block
 *     <td>Saves the block's earlier writes, even if the key is absent, so the next miss sees them
 * </table>
 */
@NullMarked
package io.oneheap.spring.cache;

import org.jspecify.annotations.NullMarked;
