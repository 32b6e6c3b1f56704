# A paused holder queued the callers of a delegated method

**Found** by a model, in the simulator, while it looked for other causes of [a crowd's collapse](crowd-collapses-hot-lock.md). After the holder had stood still for a lease, the lock visited all 40 nodes. On three stripes it served 66 of 353 calls a second, 2 s later.

**Cause.** The stripe declined the holder's whole window as if each call were at fault. A delegated call runs in place after one such decline, unless its node has had an answer within 2 s, and the pause had lasted for 3.

**Fix.** When a holder is too slow or gone, only its oldest call counts as declined. The others have only waited, and are made again. The lock then changed hands once or twice.

**Cost.** A call that is at fault, and is not the oldest, runs more often before it goes back to its caller.

**Test.** `CollapseTest.aHolderOfDelegatedCallsThatStandsStill`.
