# An unlock that was skipped in silence left the lock held

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** after a lost lease, `finally { unlockQuietly(account); }`, an interceptor or a library's helper never reached `unlock`, since reading the lock's field threw.
- **Cause:** a lock was freed only if the exception left woven code that began before it was taken. These shapes catch it earlier, or are in a library.
- **Fix:** however a method with a `finally` or an `unlock` ends, it frees the locks taken since it began if the section has failed. A catch clause around a lone `unlock` frees the latest lock. Libraries get the same hooks.
- **Not taken:** freeing every lock as the section fails would let other threads in while the program still cleans up under it. Letting a failed section read would give it stale data under a lock.
- **With no `finally` at all:** the same now happens at the end of a method that may catch the exception, of each pass of a loop around such a clause, and of a pool's task or a future's. And a failed section that holds an explicit lock may follow a `final` field of a cached object, which cannot be stale, so `owner.keeper.close()` reaches its unlock.
- **What no fix can cover:** a thread that is still inside the stretch that took the lock. Up to its unlock, one that will unlock looks the same as one that will not, so freeing the lock would break the exclusion of a correct program.
- **Test:** `HelperLocksIT`, `FutureLocksIT`. **Cost:** two look-ups for each such method, pass or task, once the node has taken an explicit lock.
