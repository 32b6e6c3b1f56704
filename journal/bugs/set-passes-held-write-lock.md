# `set --lock` wrote past a held write lock (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** given a `writeLock()`, the command saved while the program held it.
- **Cause:** it looked for the lock in the object's first slot, where a view has its `ReentrantReadWriteLock`. So it took only the view's monitor.
- **Fix:** a view is followed to its lock, in `locks` too. A `Semaphore` is refused, since the command took no permit of it either.
- **Test:** `MendingIT.aViewOfAReadWriteLockStandsForThatLock_andASemaphoreIsRefused`.
