/**
 * Runs the engine on real threads: the mutex, sockets and parking. It holds no rule of the heap.
 *
 * <h2>Threads</h2>
 *
 * <p>Callers do the node's work themselves, under one mutex, and one network thread reads. It hands
 * the core all the frames that have arrived, and only then wakes any thread. A thread that waits
 * for a lock, a save or a call leaves its steps to whoever has the mutex, and sleeps once. Whoever
 * lets go of the mutex writes the sockets. While four or more batches await their results, a node
 * leaves 0.2 ms between writes, and holds no message for longer than about 1 ms. Its threads then
 * sleep for the mutex, where they would otherwise yield. From JDK 24 on, a virtual thread spins for
 * the mutex for up to 2 ms before it gives up its carrier. While more than eight batches await
 * their results, a new one leaves with the next message or incoming frame, or after 1 ms. So does a
 * request for a lock or a copy, from four on. A wait for the heap leaves the thread's permit to
 * {@code park} as it was.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.host;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
