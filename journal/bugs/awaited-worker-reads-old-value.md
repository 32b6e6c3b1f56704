# A worker that a block signals and waits for read the old value (fixed for semaphores)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** the block saved a charge of 0 in place of 1,200, after a semaphore, a `Condition` or a flag.
- **Cause:** the fix of [unrelated-flag-shows-half-block](unrelated-flag-shows-half-block.md) made no task of a thread that may have met the block by chance.
- **Fix:** a semaphore that is no limiter makes a task again. The other two are part of `handover-inside-lock`.
- **Test:** `SignalsIT`, with expected failures for the rest.
