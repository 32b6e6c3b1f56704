# A batch with many locks froze its stripe (fixed)

**Found** by an independent, model-run test of the servers.

**Showed:** one atomic body put 100,000 keys in a concurrent map, and changed one field. No server answered for 56 s, and an unrelated node got `OutcomeUnknownException`.

**Cause:** for each object of a batch, `CommonLocks.after` went through all the batch's locks.

**Fix:** `BatchLocks` sorts them once. `CoverRecalls` and `LockHistory` searched the same list for each object, and now hash a long one.
`LockHistory` also told each change of an object to every inquiry about that object. `ObjectInquiries` now finds those of its slots.

**Not chosen:** looking only at the first few locks. Objects would forget their own locks, and right writes would be refused later.

**Tests:** `CommonLocksTest.eachObjectFindsItsOwnAmongVeryManyLocks` and `LockHistoryTest.manyUnseenSlotsAreJudgedAgainstABatchOfManyLocks`.

**Cost:** one small array for each batch. Of two locks that are equally near an object, the older is now remembered, where it was the inner. Either is only a guess.
