# evicted-lock-forgets-holder

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** the next holder of an unsaved object's lock missed the last holder's write, if the lock was evicted during that save.
- **Cause:** eviction dropped the lock's dependencies and trusted the stripe to order the next grant, but the node grants such a lock to itself.
- **Fix:** such a lock is not evicted until its dependencies are settled.
- **Test:** `EvictedLockScenariosTest`.
- **Cost:** none.
