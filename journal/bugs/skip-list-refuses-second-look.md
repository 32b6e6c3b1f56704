# A body's second look at a skip list does not count (open)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a body that got a key again under its writers' lock was refused, and so was one that put a key which it had never read. Both worked on 0.3.0.
- **Cause:** the body keeps the version that it first read, for all entries.
- **Not fixed:** the rule for [hash maps](checked-again-is-refused.md) would let any later read, even of the size, excuse a write to every key. The reads must be noted by key first. That was not tried.
- **Test:** the slow case of this name.
