# A long wait can throw over a stripe that it does not need (open)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading. Nothing was run.
- **Shows:** a call waits out `oneheap.timeout` for another reason, such as [a move's lull](move-outlasts-short-timeout.md) under a delegated call, while some stripe is away as long. It throws, against `spared`.
- **Cause:** `Stalls.isOverdue` counts any stripe's outage, unless the call is queued behind a lock's user or is a release that a move holds back.
- **Fix:** none tried.
- **Test:** none yet.
