/**
 * Gets a mirror's JVM to compile the active's code before it is needed, by running that code on a
 * scratch stripe in memory. Nothing here touches the real stripe, a socket or a file.
 *
 * <h2>Warming up</h2>
 *
 * <p>A mirror never runs the active's code, so its JVM would not have compiled that code when it
 * takes over. Once a mirror applies 2,000 batches in a second, it runs a scratch stripe in memory
 * under synthetic load, on another thread, and then logs "Warmed up for the active's role". That
 * takes half a core for 10 to 45 s, yielding to the server's own threads, or less for longer while
 * processors are scarce, once in the life of the process, and opens no port or file. In a rolling
 * restart under load, wait for that line before a switchover. A server with fewer than 4
 * processors, or a heap under 900 MB, does not warm up.
 */
@NullMarked
package io.oneheap.stripe.warmup;

import org.jspecify.annotations.NullMarked;
