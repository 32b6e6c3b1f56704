# A skip list's `forEach` missed the work of a task that it had awaited (fixed)

- **Found** by an independent, model-run test of recent fixes of the collections.
- **Showed:** it ran a job that the task had removed. It was never released.
- **Cause:** its version moved on only with its own thread's saves.
- **Fix:** it also moves on after a wait, as a call's moment does.
- **Test:** `SkipListCallsIT.andThoseOfATaskThatItHasAwaited`.
- **Cost:** none.
