/**
 * The program's watches. The node hears which objects have changed. This package knows which of
 * them are parts of a watched one, and runs the program's calls.
 *
 * <h2>Calls</h2>
 *
 * <ul>
 *   <li>One watch's calls never overlap. Changes that come during a call, or within about 25 ms of
 *       the last, are merged.
 *   <li>A call may find nothing new. The watch of a concurrent map gets such a call after each
 *       failover or lost connection.
 *   <li>A watch that begins in a snapshot gets a call as that ends, since its caller has seen an
 *       older state.
 *   <li>Calls run on the node's daemon threads, with the context class loader of the thread that
 *       began the watch. They may lock, write, wait and close watches. One that takes a lock
 *       competes with the writers, so read through an unsynchronized method, which sees one moment.
 *   <li>A call that throws {@code HeapUnavailableException}, {@code LeaseExpiredException} or
 *       {@code PartlySavedException} is made again: for as long as an outage lasts, and otherwise
 *       up to 12 times. One that has read one moment for over 30 s is not. That and any other
 *       exception is logged, once for a series of failures, and the watch goes on.
 *   <li>16 threads serve all watches. A call that takes 20 ms keeps its thread and frees its place,
 *       so others wait about that long for each 16 that turn slow at once. Watches whose last call
 *       was slow share 512 threads, and a node has 1,024 at most.
 *   <li>{@code close} does not wait for a call that is under way. No later one follows.
 * </ul>
 *
 * <h2>Costs</h2>
 *
 * <ul>
 *   <li>{@code watch} reads the object and its parts, and so may wait for their stripes. A
 *       concurrent map needs every stripe. Further watches of the same object on that node share
 *       this work.
 *   <li>Each part takes about 160 bytes on the active for each node, and about 600 on the node,
 *       outside its cache's bound. A watched object can be evicted, but is never garbage.
 *   <li>A changed part that holds references is read again, whole, before the calls.
 *   <li>Once the active has no room for more, a node polls for the further ones. Such a map's watch
 *       is then called whether or not it has changed.
 * </ul>
 *
 * <h2>Watches</h2>
 *
 * <p>For {@code heap.watch}, a node asks the active to tell it, once, of each part's next change
 * after the stamp that it knows. The answer comes behind that change's invalidations. The node asks
 * again at its next tick, and on each new connection, so the servers save nothing.
 *
 * <p>The journal has the other designs for the executor, watches, caches and permits.
 */
@NullMarked
package io.oneheap.runtime.watch;

import org.jspecify.annotations.NullMarked;
