# A map's `clear` passes a `computeIfAbsent` that is running (open)

- **Found** by a model that was trying to break the fix of `remove-passes-slow-compute`.
- **Showed:** a cache loaded an old value for 100 ms. The program changed the database and called `clear`, and the old value was saved afterwards. The JDK's `clear` waits at the reserved bin, though its documentation does not promise that.
- **Cause:** `clear` finds its entries by a scan of what is saved. A key that is only locked is in no scan, and a bucket's lock does not name its map.
- **Built and undone,** as f5b894e1: a function for an absent key held a read lock, which `clear` took for writing. Stale entries fell from 7 to 0 in a stress run.
  But a request holds its session's lock, which one JVM does not have. A model acting as a tester showed a request that cleared a cache while another's loader wanted that session. Both stood for 30 s, in a program with no lock, which the release ran rightly.
- **Test:** `ReadsBesideWritersIT.soDoesClear` is expected to fail.
- **Left to try:** the same, with a wait that ends after a second if the clearing thread holds a shared lock.

That fix first had one lock a stripe, which a waiting `clear` closed to new functions. Beside a load of 5 s and a `clear`, on a busy machine:

| | Other loads | The slowest |
|---|---|---|
| With no wait | 916 | 21 ms |
| One lock | 260 | 1,369 ms |
| Two locks | 982 | 113 ms |
