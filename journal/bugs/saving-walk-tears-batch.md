# A walk that saved anything showed half of another thread's batch (fixed)

- **Found** by an independent, model-run test of recent fixes of the collections.
- **Showed:** `map.forEach(copy::put)` got a wrong total in 40 of 60 runs. It came with the fix of [walk-misses-own-writes](walk-misses-own-writes.md), and was never released.
- **Cause:** after any save of its thread, the walk read every bucket again.
- **Fix:** `OwnWrites` tells which buckets or skip lists the thread has written. After over 128 writes for one entry, the walk begins a new moment, as any call may after a lock.
- **By the rules for calls:** an action that waits, or polls an atomic, still starts a new moment in a skip list's walk. The finder's variants that count rows in an atomic show that.
- **Test:** `OwnWritesInWalksIT.itsWritesElsewhereBringInNoOtherThreadsBatch`.
- **Cost:** 1 KB for each thread that both walks and writes.
