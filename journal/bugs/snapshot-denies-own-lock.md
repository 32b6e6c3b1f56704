# In a snapshot, a getter was told that it did not hold its lock

- **Found** by an independent, model-run reading of the node. `Thread.holdsLock` and `getHoldCount` gave false and 0 inside the lock's own block.
- **Cause:** they asked for the node's holds, and a snapshot takes none.
- **Fix:** in a snapshot they also count the blocks and explicit locks that the thread has entered.
- **Test:** `AtomicityIT.aGetterInASnapshotFindsThatItHoldsItsLocks`.
- **Cost:** none known.
