# A burst of 120,000 threads stalls a hot lock (open)

**Found** by the model that fixed [the smaller crowd's collapse](crowd-collapses-hot-lock.md), on real processes.

**Showed.** Three nodes each got a burst of 120,000 virtual threads at one lock. The rate did not come back, in three runs on four cores that other work kept busy. With a gate of 3,000 in front of the lock it did, in 23 s.

**Cause.** Not found. [The decision](../decisions/waiting-for-a-place.md) has what was seen.

**Test.** None yet. It needs quiet cores, to tell it from plain overload.
