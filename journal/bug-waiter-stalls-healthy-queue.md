# A taker at a healthy stripe's queue stalled behind another waiter (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** the first of two takers held a lock of a frozen stripe. The second got its job 30 s late.
- **Cause:** only the first of a node's waiters tries the queue, and it kept that place while it waited for its lease.
- **Fix:** a waiter that holds shared locks watches the queue, latch or semaphore for itself. In a fair line it keeps its place, since the others may not pass it. That remainder is `fair-waiter-stalls-healthy-queue`, whose test is expected to fail.
- **Test:** `TakersInOutageIT`. **Cost:** each change wakes all such waiters.
