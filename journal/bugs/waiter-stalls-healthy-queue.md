# A taker at a healthy stripe's queue stalled behind another waiter (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** the first of two takers held a lock of a frozen stripe. The second got its job 30 s late.
- **Cause:** only the first of a node's waiters tries the queue, and it kept that place while it waited for its lease.
- **Fix:** a waiter that holds shared locks watches the queue, latch or semaphore for itself. A fair line was [fixed later](fair-waiter-stalls-healthy-queue.md).
- **Test:** `TakersInOutageIT`. **Cost:** each change wakes all such waiters.
