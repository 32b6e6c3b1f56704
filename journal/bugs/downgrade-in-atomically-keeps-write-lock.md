# A downgrade inside `heap.atomically` kept readers out after the body (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** the thread had no write hold and one read hold, yet another reader's `tryLock` failed.
- **Cause:** a body keeps every write lock until it ends, and its end only released locks. One that was still held for reading stayed a write lock.
- **Fix:** the end of the outermost body downgrades such a lock. A second model found that one which is listed in the call was passed over (`listed-write-lock-outlasts-atomically`), which is mended.
- **Test:** `WholeBlocksIT.aDowngradeInAnAtomicBodyLetsReadersInOnceItEnds`. **Cost:** none.
