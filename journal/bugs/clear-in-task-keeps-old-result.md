# A result from before a task's change outlived the task's clear

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a task changed a price in a `@CacheEvict(allEntries = true)` method. Before the task was saved, another node missed a key, read the old price with no lock, and stored it. Later calls hit that.
- **Cause:** a clear scans at once, but takes effect with its body's save. It locked only the entries that its scan found.
- **Fix:** a body that clears also keeps one lock on each stripe. A miss tries that lock after it has saved its mark, and stores nothing if it is held. A second scan as the body ends would have left the time until the save.
- **Test:** `CachingIT`, with `CacheChecks.loadDuringBodyThatCleared`.
- **Cost:** each miss takes a read lock whose grant stays on the node. Beside such a body it waits 50 ms. Two bodies that clear take turns, now also on an empty cache.
