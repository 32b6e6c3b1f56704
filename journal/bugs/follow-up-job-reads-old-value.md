# A job that a queue's worker queued read the old value (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** the block that waited for the job saved 0 in place of 1,200.
- **Cause:** a thread that had taken any item from a queue was thought to be giving it back to a pool.
- **Fix:** only the very item that it took counts as given back.
- **Test:** `QueuedWorkIT`.
