/**
 * Fetches copies, keeps them in step with the stripe, and evicts them.
 *
 * <h2>The cache</h2>
 *
 * <p>A copy starts on <i>probation</i>. In a nearly full cache, the objects that the stripe sent
 * along with it are its <i>bundle</i>: they have no entries of their own, and stay or go with it.
 * So a visit to another node's session costs one entry, whatever the session's classes. One of them
 * that a later copy also refers to gets its own.
 *
 * <table>
 * <tr><th>At the end of its probation <th>A copy stays if
 * <tr><td>The cache has room
 *     <td>Always
 * <tr><td>The cache is full
 *     <td>It has been used three times, counting uses before a recent eviction
 * <tr><td>A full cache has lately admitted about a sixtieth of its size that way
 *     <td>It has been used six times, and some cached object is used far less often
 * </table>
 *
 * <p>What a kept object of up to 2,047 slots comes to refer to stays too, with its own parts and
 * what was saved with it. What it lets go of loses its uses, and so goes first.
 *
 * <p>What a walk fetches ahead is held apart until the walk has passed it, or for 2 s. So a scan
 * evicts only other scanned objects, and when more objects are busy than fit, those that are in
 * stay in. Reads within about 50 ms are one use. Probation holds 512 objects, or up to 4,096 while
 * many are fetched ahead. It grows while most of what it evicts comes back, and the rest of the
 * cache has idle objects to give up.
 *
 * <p>The form of a copy is chosen to keep the JVM's young collections short:
 *
 * <table>
 * <tr><th>Copy <th>Form
 * <tr><td>Up to 64 slots and 4 KiB, and rarely used
 *     <td>The bytes in which it arrived. A field's read decodes its value, and keeps no string
 *         until one use reads the object over and over. It is weighed as if all were kept
 * <tr><td>Up to 64 slots and 4 KiB, with a date, a time, a {@code Duration} or a
 *         {@code BigDecimal}; fetched, or a program's object that was made here
 *     <td><i>Lean</i>: only its bytes, which are all that it weighs. Each read makes the value
 *         anew. It is decoded when it changes, or is used about eight times a second
 * <tr><td>Any other that was made on this node, or used six times, each within 4 s of the last
 *     <td>Decoded. With up to 64 slots, its primitive fields lie unboxed in one array
 * <tr><td>Up to 64 slots, or a primitive array of up to 4 KiB; past probation, and read only by
 *         field or element
 *     <td>Its primitive fields or elements change in place. The first such change decodes it
 * <tr><td>A collection or array of 2,048 slots or more, that would take over half of the free room
 *         and a sixteenth of the cache
 *     <td><i>Pieces</i> of 64 slots, each the bytes in which it arrived. A reference weighs about
 *         12 bytes there, in place of 260. A read decodes one piece, which the JVM's next
 *         collection drops again
 * </table>
 *
 * <p>An object is fetched whole, once, and then kept up to date by patches. Only one whose encoded
 * bytes outweigh the cache is fetched at each use.
 *
 * <p>A method that only indexes or measures a field's primitive array works on the copy. The node
 * makes a Java array, which costs a weak reference, only for any other use.
 *
 * <p>Start a node that has a large cache and needs a short tail with {@code
 * -XX:MaxTenuringThreshold=1}. By default G1 moves each newly cached object in 15 pauses before it
 * leaves it alone, which makes them about twice as long.
 *
 * <p>Eviction drops the copy and returns the grant, but keeps the object's identity for as long as
 * the program refers to it, or it has local state. The identity takes up to 100 bytes until the JVM
 * collects it, which the bound does not count. Objects with drafts, unacknowledged batches or a
 * lock in use are never evicted, so a single large batch can take the cache past its bound until it
 * is saved. Objects that have become garbage are evicted early.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.cache;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
