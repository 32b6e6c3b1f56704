# A body's second look at a skip list did not count (fixed)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a body that got a key again under its writers' lock was refused, and so was one that put a key which it had never read. Both worked on 0.3.0.
- **Cause:** the body kept the version that it first read, for all entries.
- **Fix:** a `get` of a skip list or a copy-on-write list follows the rule for [hash maps](checked-again-is-refused.md), for its own key or index. A read of the size or of another key excuses nothing.
- **Test:** `BodyOverwritesIT.aBodyMayLookFirstAndReadAgainUnderALock`, and three more kinds of write that must still be refused.
- **Cost:** such a `get` searches up to three times, once the body has taken a further lock.
- **Left:** the first read counted for all entries, until [a later fix](skip-list-refuses-unread-key.md).
