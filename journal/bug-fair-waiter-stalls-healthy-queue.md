# A fair queue's taker stalls behind one that waits for a stripe (open; no fix has been built)

- **Found** by a model that was trying to break the fix of `waiter-stalls-healthy-queue`.
- **Showed:** the second taker got its job after 30 s.
- **Cause:** nobody may pass the first thread of a fair line, and that one holds a lock of a stripe that is down.
- **Fix:** none. Letting it give up its place while it is stalled is left to try.
- **Test:** `TakersInOutageIT.alsoInAFairLine` is expected to fail.
