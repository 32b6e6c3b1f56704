# A block that had woken a worker was told to repeat itself

- **Found** by an independent, model-run reading of the manual, and then shown on real processes. A block woke a worker by a semaphore, a latch or a flag, and its node was paused.
  It got `LeaseExpiredException` and ran again, so one sale gave two bonuses.
- **Cause:** only tasks, queued items and notifications counted as work that a section had set off.
- **Fix:** the application's signal through an unshared latch, semaphore, future, volatile field or atomic counts too. The block then gets `PartlySavedException` or `LaterBatchRefusedException`.
  A log line, a counter and a permit that is given back do not count, or hardly any block could be repeated.
- **Tests:** `RethrownRefusalsIT.soDoesASignalThatMayWakeAWorker` and `whatWakesNobodyDoesNot`. Tests that mark a point inside a block now use a counter, and not a latch.
- **Cost:** a block that sets a flag which no worker watches is told to look, and not just to repeat.
- **Left:** work that starts through a socket, a library's queue, or a counter or collection that a worker polls. Those look like logging, metering and caching.
  `RethrownRefusalsIT.workThatIsLeftWhereTheAgentHasNoHookCountsToo` is expected to fail.

## A second reading

A second, model-run reading found no proof that the rest cannot be fixed, and no attempt. Every call that `QuietCode` does not know as quiet could count, since loggers and meters are told apart already.
