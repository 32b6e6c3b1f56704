# A hot lock's new holder could not keep up

**Found** by a model, in `bench day` with 200 nodes. The busiest seat map needed 1,400 shipped calls a second, and new holders served 400 to 1,400. Calls took up to 36 s.

**Cause.** There were four, and a holder that had yet to compile was the least of them.

- A body that missed a copy waited for it with the lock held, so such calls took a round trip each. Every node's first calls miss, since it has yet to learn which objects to name.
- A holder that lacked a class sent its whole window back, and each of those callers queued for the lock.
- A new active knew no lock to be hot, so the first offers took it from its holder.
- To spread a node's load, the stripe moved whichever lock was offered first. That was mostly the busiest.

**Fix.** A body that misses a copy is undone, and runs again when that has come. Of a window that is sent back, one caller takes the lock, and the others call again. A holder tells a new active what it was serving. A node's busiest lock stays. See [the decision](../decisions/what-bounds-a-holder.md).

**Cost.** Up to 5 ms of a body's work is repeated, at most four times. One message at level 4.

**Tests.** `FindingHolderTest`, `WarmHolderTest`, `CallsTest.ofTheCallsWhoseClassTheHolderLacks_onlyTheFirstIsSentToTakeTheLock` and `HolderLoadsTest.ofTwoLocksTheBusierStaysWithItsWarmHolder`.
