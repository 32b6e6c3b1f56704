# A run was saved under the locks of callers that only read (fixed)

**Found** by a model, from reading, while it fixed [seen-change-refuses-run](seen-change-refuses-run.md).

**Showed** in the simulator, with no fault. One run served a caller that held a lock and only read, and another that changed a counter without that lock.
A thread that had read the counter earlier then took the lock, and wrote over the change. It was not refused, so the update was lost.

**Cause:** the run's batch named every caller's write locks. A named lock excuses a change, and spares it the recall of covers. But stripes check only that the callers which write still have theirs.

**Fix:** a run names only the locks of the callers that it writes for.

**Not chosen:** checking the readers' locks too. Their stripes would have to take part in each run, and the lock would still excuse a change that was not made under it.

**Test:** `CallRaceScenariosTest.theLockOfACallerThatOnlyReadExcusesNoOtherCallOfItsRun`. A story in which the reader also expires never got its call shipped, and was dropped.

**Cost:** none known. The locks of two callers that both write still stand for each other's changes in their run.
