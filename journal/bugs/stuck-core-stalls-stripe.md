# A stripe saved nothing for 6.6 s, with no fault and no log line

**Seen once,** in a record of calls on four stripes. The other stripes served on, and there was no election or expiry. It has not been reproduced, and its cause is not known.

**What fits.** A main thread that is blocked. `BusyHeartbeat` covered for one for 10 s, and every check for a slow active runs on that thread.

| Option | Verdict |
|---|---|
| Stop covering after 1 s | A batch of a million objects or a storm of check-ins takes longer, and a new active would only repeat it |
| Stop once the thread has used next to no processor time for 1 s | Chosen. The mirrors elect another 500 ms later. A thread that spins still gets 10 s |

Either way the thread's stack is logged after 1 s without timers, so the next such stall names its place.

**Tests.** `BusyHeartbeatTest.aCoreThatDoesNotRunIsLoggedAndNotCoveredFor`, and `aCoreThatWorksIsCoveredForBeyondASecond`.

**A later stall that looked alike.** In a model-run test with disk faults, a stripe served nobody for 8 s while one mirror's disk hung.
All three servers had logged their stacks in that time, and each was applying a large batch, on overloaded cores. So it points to [large batches](large-batch-stalls-stripe.md), and not to the disk.

**Not seen again.** In [35 minutes on full cores](garbage-lags-at-peak.md), none of nine servers logged a held-up thread once it had started.
