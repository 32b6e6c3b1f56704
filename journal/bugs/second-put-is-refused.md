# A second `put` of a key was refused, though the thread had never read it (fixed)

- **Found** by a model acting as a tester of the clients. A regression, from the check of unshared locks.
- **Showed:** 292 of 432 calls threw, in a service's synchronized method that only puts.
- **Cause:** every write to a concurrent map noted its key as read. A field's write does so only if the field had been read.
- **Fix:** the same rule for keys.
- **Test:** `LocalLockIT.aKeyThatIsOnlyPutIsNotRefused`.
- **Cost:** a second `put` that rests on the first one's result is no longer checked.
