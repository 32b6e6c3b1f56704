# A downgrade inside `heap.atomically` kept readers out after the body (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** the thread had no write hold and one read hold, yet another reader's `tryLock` failed.
- **Cause:** a body keeps every write lock until it ends, and its end only released locks. One that was still held for reading stayed a write lock.
- **Fix:** the end of the outermost body downgrades such a lock.
- **Test:** `WholeBlocksIT.aDowngradeInAnAtomicBodyLetsReadersInOnceItEnds`. **Cost:** none.
