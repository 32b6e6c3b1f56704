# A paused node in a move stalls every node's blocks

**Found** by an independent, model-run test of the core.

**How it showed.** Two nodes added to 200 carts, each under its own lock. A third node was idle, held no lock, and was paused within its lease while one partition moved.
The other nodes' calls then stood still for 2.0 to 2.6 s, and for 0.7 to 1.7 s more in the next try. With the pause alone or the move alone, no call took 0.6 s.
At 5a1543a9f, whose manual says that a move holds calls for 200 ms at most, the longest call took 0.2 s.

**Cause.** Since [the fix for hot locks in a move](move-queues-hot-locks.md), `CallGate.admits` holds every offer during a lull. That includes offers for cold locks, and for the locks of stripes that the move does not touch.
The lull waits for the slowest node: 2 s in its first try, and 2 s longer in each further one. [The decision](../decisions/waiting-for-a-place.md) lists that as a cost.

**Fix.** No try begins or lasts while a node has been silent for 0.5 s, which is two renewals. So a pause that begins just before a try, or in it, holds calls for that long, once. [That limit grows](move-never-ends-among-pauses.md) as the move waits.

**Cost.** That is still longer than the 0.2 s of 5a1543a9f, and stays open as `paused-node-delays-move-callers`. A node that answers, but whose own calls are slow to end, holds the others' as before.

**Test.** `CollapseTest.aMoveThatWaitsForAPausedNode`. Without the fix, 29 calls were served in the pause's second second, where 270 are usual.

`StripeCallScenariosTest` demanded that callers still wait 1.5 s into such a silence, which is this bug. It now demands that they wait at 0.2 s, and are served by 0.8 s.
