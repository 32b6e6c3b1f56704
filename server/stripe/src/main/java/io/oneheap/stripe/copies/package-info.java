/**
 * The copies that nodes cache: who has which, and the invalidations and patches that they get.
 *
 * <h2>Copies</h2>
 *
 * <p>The active follows each copy that it gives out, and each object that a node creates. When
 * another node changes the object, each follower gets one invalidation and is no longer followed.
 * It rides on that node's next frame, or leaves within 5 ms (rising to 20 ms with 96 nodes), or at
 * once if the node has said that a thread waits for it.
 *
 * <p>A node that asks with an older version gets a <i>patch</i>, the steps of the batches since, if
 * the active still has them. Otherwise it gets the whole object.
 *
 * <table>
 * <tr><th>Object <th>Changes that the active keeps <th>In all
 * <tr><td>2 KB or more
 *     <td>Every one since a change first outdated a copy, up to a quarter of its size or 256 KB.
 *         The first 2 KB may be three quarters
 *     <td>32 MB, or less in a small Java heap
 * <tr><td>64 bytes to 2 KB
 *     <td>The latest, while each of them outdates a copy
 *     <td>4,096 objects, or fewer in a small Java heap
 * <tr><td>Smaller, or a bucket
 *     <td>None
 *     <td>
 * </table>
 *
 * <p>A patch has at most 32 insertions or removals, since each can cost the node a pass over the
 * object. A new active starts with no changes.
 *
 * <p>A follower may subscribe to up to 63 changes. Each of those invalidations is followed by the
 * new version, as a patch or as a copy of at most 16 KB. A node that is behind in reading gets only
 * the invalidation. So a write costs one message or two for each node that has lately read the
 * object, and nothing for one that merely caches it.
 *
 * <p>When a node has no version of an object that it asks for, the active first sends what that
 * object refers to, breadth first. It sends at most 128 objects and 32 KB. Past the first 32 it
 * takes only those in the same partition, where a graph's own parts are. It skips objects that are
 * followed already or larger than 16 KB. From a bucket it follows the key and the value, not the
 * map. A cold booking session therefore arrives with its bucket's grant.
 *
 * <p>When grants keep bringing an object up to date, they also bring the newer objects that it
 * leads to, up to 512 and 32 KB. That starts when a node fetches one of those, and stops after 64
 * grants unless a node does so again. So a hot lock's holder seldom waits for a fetch, and is not
 * sent what nobody reads.
 *
 * <p>Every server notes the bytes that each batch replaces, in a ring off the Java heap. From those
 * the active gives an object as it was at an earlier stamp, for a moment. It tells each node the
 * stamp up to which that node has had every invalidation, and the node opens its moments there. For
 * each open {@code heap.snapshot} the active also keeps the first version that is replaced of each
 * object, which the collector takes as a root.
 */
@NullMarked
package io.oneheap.stripe.copies;

import org.jspecify.annotations.NullMarked;
