/**
 * Waiting, explicit locks, latches, semaphores and queues, across nodes. Woven code creates a
 * subclass of the JDK's class, which works within the JVM until it is shared.
 *
 * <p>The stripe knows only locks and objects. A thread waits by watching a copy, and is woken by
 * the invalidation that any change brings, so no failover or death can lose a wake-up.
 */
@NullMarked
package io.oneheap.runtime.coordination;

import org.jspecify.annotations.NullMarked;
