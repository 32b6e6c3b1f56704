/** Waits, explicit locks, latches, semaphores and queues, on real processes. */
package io.oneheap.systemtests.coordination;
