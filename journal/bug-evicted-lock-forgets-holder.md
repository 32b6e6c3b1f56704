# evicted-lock-forgets-holder

Fixed.

- **Showed:** the next holder of an unsaved object's lock missed the last holder's write, if the lock was evicted during that save.
- **Cause:** eviction dropped the lock's dependencies and trusted the stripe to order the next grant, but the node grants such a lock to itself.
- **Fix:** such a lock is not evicted until its dependencies are settled.
- **Test:** `EvictedLockScenariosTest`.
- **Cost:** none.
