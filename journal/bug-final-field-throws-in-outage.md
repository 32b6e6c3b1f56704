# `finally { box.lock.unlock(); }` threw as it read a `final` field (fixed)

- **Found** in a record of calls under faults. The lock was freed all the same, but the rest of the `finally` block was skipped, and the read's exception replaced the first.
- **Cause:** a `final` field was served from the cache only once the section had failed, and only while the thread had an explicit lock. If that read was the first to meet the expiry or the outage, it threw.
- **Fix:** a cached `final` field is served whenever a read would wait for a stripe or find its section failed. It cannot be stale. Java allows the old value even after reflection has changed it.
- **Not built:** serving it in every case. An object whose copy was outdated would then never be fetched again, and its reads would stay on the slow path.
- **Test:** `LostLockIT.aThreadThatHasLostItsLockStillReadsTheFinalFieldThatHasIt`.

That test covers an expiry. `TakersInOutageIT` reads a string, two numbers and a lock from `final` fields while their stripe is dead.
