# A resize threw two needless exceptions (fixed)

**Found** by the simulator at 4b3f036f, in 2 of 6,000 fresh seeds. Both broke `NO_FAILURE_WITHOUT_CAUSE`, and the checker was right both times.

| Seed, on one stripe | Showed | Cause | Fix |
|---|---|---|---|
| 5310900010084 | A delegated call threw `OutcomeUnknownException`, and blamed a lease that had not expired | The last stripe let itself be removed 30 ms after its last move, before the caller had its answer | It waits until no live caller has an answer to hear. The message names a removal too |
| 5310900010656 | A read threw `HeapUnavailableException`, since its moment "opened while a stripe was away" | A stripe had just been added, and had yet to welcome the node. It owned nothing then, but counted as absent | Only a stripe with partitions can be absent |

- **Cost:** a removal can take 0.25 s longer, or a lease if a caller is paused.
- **Tests:** later changes made both seeds play other stories, so both are scripted. `GrowthScenariosTest.aNewStripeThatOwnsNothingCostsNoMoment` has the second. Without the fix, its node asks whether the moment is too old, which is the step before the exception. `RemovalScenariosTest` has the first: a call that waits for its thread's save leaves after the node has agreed to the move. Without the fix, its caller gets the same exception. Another scenario there stages an unconfirmed answer.
- **Since [callers wait for a place](../decisions/waiting-for-a-place.md),** such a call no longer leaves during the move. So the first scenario now demands that, and still that its caller gets its answer.
