# `finally { box.lock.unlock(); }` threw as it read a `final` field (fixed)

- **Found** in a record of calls under faults. The lock was freed all the same, but the rest of the `finally` block was skipped, and the read's exception replaced the first.
- **Cause:** a `final` field was served from the cache only once the section had failed, and only while the thread had an explicit lock. If that read was the first to meet the expiry or the outage, it threw.
- **Fix:** a cached `final` field is served whenever a read would wait for a stripe or find its section failed. It cannot be stale. Java allows the old value even after reflection has changed it.
- **Not built:** serving it in every case. An object whose copy was outdated would then never be fetched again, and its reads would stay on the slow path.
- **Test:** `LostLockIT.aThreadThatHasLostItsLockStillReadsTheFinalFieldThatHasIt`.

That test covers an expiry. `TakersInOutageIT` reads a string, two numbers and a lock from `final` fields while their stripe is dead.

## A read that was already waiting (fixed)

- **Found** by the check of the promises on four stripes: 11 reads with seed 862911531, and 6 with seed 983790984. They waited out the outage, or threw at `oneheap.timeout`.
- **Cause:** the read asked only once whether its stripe was serving. If the copy was outdated and the lease still good, it then waited for the refetch like any other read.
- **Fix:** `FinalReads` asks again at each wake-up, and each tick wakes such a read while some stripe is not serving.
- **Not built:** waking every waiting call at a lapse. One that is queued for a lock could lose its place.
- **Test:** `LostLinkScenariosTest.aFinalFieldIsServedIfItsRefetchMeetsAnOutage`.

## Silent servers

- **Found** by the same check: reads that began as their node went deaf took 2.05 to 2.46 s. No connection closes then, so the stripe counted as serving.
- **Fix:** the node already pings an active that owes it an answer for 50 ms, and calls it stalled 100 ms later. A waiting read now ends then, on any stripe's silence. The fetch goes on.
- **Not for null, zero or false.** A constructor may share its object and set the field in a later batch. A server's pause of 0.2 s would then give a wrong answer, so those reads wait as before.
  Telling the two apart needs a proof that no constructor lets `this` out. Without it, an outage can still show such a field unset.
- **Not built:** never waiting. A final field that reflection has changed would be stale under a lock, on healthy servers.
- **Test:** `LostLinkScenariosTest.aFinalFieldThatIsSetDoesNotWaitForSilentServers`.
