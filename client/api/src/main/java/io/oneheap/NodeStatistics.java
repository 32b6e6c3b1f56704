package io.oneheap;

import java.util.Map;

/**
 * A node's counters since it connected.
 *
 * @param acquisitions write locks that threads took, re-entry aside
 * @param laneAcquisitions those of them that a thread took by itself, with no call on the node's
 *     engine, because the lock was here and idle
 * @param grants write locks that a stripe lent to this node, each a hand-off
 * @param batches batches published
 * @param faults reads that had to ask a stripe
 * @param catchUps reads that had to wait for one stripe to catch up with what their thread had seen
 *     of another. It stays 0 in a heap of one stripe
 * @param evictions copies dropped to stay within the cache size
 * @param cachedBytes the estimated size of the cache now
 * @param bytesSent bytes of all frames sent, their headers included, apart from upkeep
 * @param bytesReceived bytes of all frames received
 * @param upkeepBytesSent bytes of the renewals and pings that a node sends even when idle
 * @param callsSent {@link Delegated} calls, and offers of sections, that went to the stripe
 * @param callsServed such calls, from any node, whose bodies this node ran and published
 * @param sectionsShipped sections of this node's threads that their lock's holder ran
 * @param sectionsSpeculated sections of this node's threads that were saved without taking their
 *     lock
 * @param lockWaits waits for a lock, or for its holder to run and save a section or a call
 * @param fetchWaits waits to read an object, or a page of a map
 * @param saveWaits waits for a batch to be saved
 * @param hotLocks the sections that have moved a hot lock in the last minute, by class and call
 *     site. Each counts the times that it was found moving between nodes, at most four a second
 */
public record NodeStatistics(
    long acquisitions,
    long laneAcquisitions,
    long grants,
    long batches,
    long faults,
    long catchUps,
    long evictions,
    long cachedBytes,
    long bytesSent,
    long bytesReceived,
    long upkeepBytesSent,
    long callsSent,
    long callsServed,
    long sectionsShipped,
    long sectionsSpeculated,
    Waits lockWaits,
    Waits fetchWaits,
    Waits saveWaits,
    Map<String, Long> hotLocks) {

  /** How many waits of the program's threads have ended, and how long they took in all. */
  public record Waits(long count, double seconds) {}
}
