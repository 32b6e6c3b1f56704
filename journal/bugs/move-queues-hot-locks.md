# A move queued the callers of hot locks

**Found** by a model, in `bench day` with 200 nodes. Moving partitions of one stripe made calls wait for up to 61 s for seat maps on other stripes.

**Cause.** A move holds all new calls until the open ones have ended. An open call might need a waiting thread's lock, so after 50 ms every thread that held any lock took its next one itself. A seat request always holds its session's.

**Fix.** No thread takes a lock because of a lull. Each node takes back its calls that have not begun, so none waits for a waiting thread, or for a backlog. See [the decision](../decisions/waiting-for-a-place.md).

**Cost.** Two messages at level 4. A section that could be shipped now waits for the whole lull, even on a cold lock.

**Test.** `CollapseTest.aMove`.
