# A map's `clear` passed a `computeIfAbsent` that was running (fixed)

- **Found** by a model that was trying to break the fix of `remove-passes-slow-compute`.
- **Showed:** a cache loaded an old value for 100 ms. The program changed the database and called `clear`, and the old value was saved afterwards. The JDK's `clear` waits at the reserved bin, though its documentation does not promise that.
- **Cause:** `clear` finds its entries by a scan of what is saved. A key that is only locked is in no scan, and a bucket's lock does not name its map.
- **Fix:** the function of `computeIfAbsent` or `compute` for an absent key holds a read lock on its key's stripe, and `clear` first takes each such lock for writing. See `Loads`.
- **Test:** `ReadsBesideWritersIT.soDoesClear` and `aClearThatWaitsKeepsNoOtherFunctionOut`.
- **Cost:** a cached read lock for each such function, and two round trips a stripe for each `clear`. A `clear` deadlocks if its thread holds a lock that a running function needs, as it does in one JVM.

An atomic body takes no part, since it keeps locks that one JVM would have released. Nor does a function that two waiting calls of `clear` have kept out for 6 s.

The first version had one lock a stripe, which a waiting `clear` closed to new functions. Beside a load of 5 s and a `clear`, on a busy machine:

| | Other loads | The slowest |
|---|---|---|
| With no wait | 916 | 21 ms |
| One lock | 260 | 1,369 ms |
| Two locks | 982 | 113 ms |
