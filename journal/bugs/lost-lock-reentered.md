# lost-lock-reentered

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** after a pause past the lease, old holders got true from `tryLock`, `isHeldByCurrentThread` and `Thread.holdsLock`, and entered nested blocks, while another node had the lock.
- **Cause:** all of these answered from the thread's own list of holds.
- **Fix:** `SectionChecks.isStillHeld` stalls them on a lapsed lease and throws after an expiry, also for a lock that was shared while it was held. A section that failed for another reason still has its locks, and is told so. When an explicit lock's question throws, the thread's holds on it are released, since the program may have been asking whether to unlock.
- **Test:** `LostLockIT`.
- **Cost:** two clock reads for a repeated acquisition, and a visit to the node's mutex for a question.
- **Not chosen:** answering false. A guarded `unlock` would then be skipped, and the dropped writes would go unreported.
