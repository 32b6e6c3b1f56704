# stalled-waiter-keeps-free-lock

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a free lock on a healthy stripe was kept from other nodes for the whole time limit.
- **Cause:** a queued thread that also held a lock on an absent stripe stayed at the head of the queue, and never took its turn.
- **Fix:** a thread leaves the queue while it waits for another stripe's lease.
- **Test:** `SparedStripeScenariosTest.aQueuedThreadThatNeedsTheAbsentStripeKeepsNoFreeLockFromOthers`.
- **Cost:** that thread loses its place.
