# A body's failed try deadlocked it at a fair lock

- **Found** by an independent, model-run test of the fix of `read-unlock-saves-nothing`, which caused it.
- **Showed:** an atomic body wrote under the read lock, failed a `tryLock` of the write lock, and then called `lock`. It and a waiting writer hung.
- **Cause:** the body kept only the gate, and so queued behind the writer that waited for the gate.
- **Fix:** a thread that has the gate passes the line. That costs nothing.
- **Test:** `WritesUnderReadLocksIT.aBodyWhoseTryHasFailedStillPassesAFairLocksWriter`.
