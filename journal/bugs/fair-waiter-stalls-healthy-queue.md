# A fair queue's taker stalled behind one that waited for a stripe (fixed)

- **Found** by a model that was trying to break the fix of `waiter-stalls-healthy-queue`.
- **Showed:** the second taker got its job after 30 s.
- **Cause:** nobody could pass the first thread of a fair line, and that one held a lock of a stripe that was down.
- **Fix:** before each attempt, a first thread that holds shared locks tries to read the queue. If an outage stops that for 3 s while the queue's own stripe is serving, it leaves the line and watches for itself. A failover is shorter, and so changes no order.
- **Test:** `TakersInOutageIT.alsoInAFairLine`.
- **Cost:** one more read lock for each attempt of such a thread. Each stalled waiter holds the line up for 3 s.
