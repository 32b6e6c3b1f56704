# A repeated put stored an outdated result (fixed)

- **Found** by reading the cache, the executor, watches and Quartz for the kind of [failed-body-stops-expiry](failed-body-stops-expiry.md): what a node keeps must follow an atomic body's fate.
- **Showed:** a miss in a snapshot was followed by its `put` in an atomic body, which threw and was repeated. The second `put` stored the result, which might be older than an eviction.
- **Cause:** the first `put` used up the node's note of that miss, and the undo did not bring it back.
- **Fix:** a body that is undone reopens the doubtful misses that it had filled.
- **Cost:** if it is not repeated, the miss stays open, as after a load that throws.
- **Test:** `CachingIT`, with `FailedBodyChecks.repeatedPut`.

## What was tried, and held

| In a body that then throws | Why it holds | Test |
|---|---|---|
| The first use of an executor or a cache, and new pages | They are made apart from the body | `FailedBodiesIT` |
| Scheduling, also in an inner body, and `cancel(true)` | A worker learns at the job's lock what was saved | `FailedBodiesIT` |
| A watch, also of an object that the body shared | It reads only saved state. It stays open, since the program may have kept it | `FailedBodiesIT` |
| Cached calls, with or without `sync` and futures | Results wait for the body's end, and a future's callback is a task of the body | `FailedBodyChecks` |
| A Quartz store's `shutdown` | The node finds its marks given up, and takes them back | `LibrariesIT` |
