# A long outage queued the callers of a hot lock

**Found** by the model that wrote [the rules for waiting calls](../decisions/waiting-calls.md), and declared then. In the simulator, a lock served 205 of 500 calls a second, 3 s after an outage of four time limits had ended.

**Cause.** Once an outage had lasted for the time limit, a thread whose call came back took the lock itself. Only in the lock's queue can it tell whether to throw. When the outage ended, every node was in that queue.

**Fix.** Such a thread only watches in the queue. When the outage ends or the lock comes free, it leaves and calls again. It takes the lock only if its calls still come back after that.

**Cost.** A section that itself needs the missing stripe runs in place about 3 s later than it did.

**Test.** `CollapseTest.anOutageThatOutlastsTheTimeLimit`.
