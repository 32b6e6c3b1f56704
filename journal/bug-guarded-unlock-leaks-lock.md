# An unlock that was skipped in silence left the lock held

- **Showed:** after a lost lease, `finally { unlockQuietly(account); }`, an interceptor or a library's helper never reached `unlock`, since reading the lock's field threw.
- **Cause:** a lock was freed only if the exception left woven code that began before it was taken. These shapes catch it earlier, or are in a library.
- **Fix:** however a method with a `finally` or an `unlock` ends, it frees the locks taken since it began if the section has failed. A catch clause around a lone `unlock` frees the latest lock. Libraries get the same hooks.
- **Not taken:** freeing every lock as the section fails would let other threads in while the program still cleans up under it. Letting a failed section read would give it stale data under a lock.
- **Left:** code that swallows the failure on the way to an unlock, if no method with a `finally` or an `unlock` began before the lock was taken and then ends.
- **Test:** `HelperLocksIT`. **Cost:** a look-up as such a method returns.
