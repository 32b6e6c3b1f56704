# Second clicks took every thread of a busy site

**Found by** an independent, model-run test of the connectors.

**How it showed.** 150 visitors wanted one train, and each clicked again after 2 s. A bystander got no answer in 15 s.

**The cause.** A request that waits for a train holds its session. The visitor's next requests waited for that, and nothing counted them.

**The fix.** The wait for a session counts towards the same bound, with all sessions as one lock. With no room, a request still takes a session that is free within 250 ms. [The decision](../decisions/when-to-say-try-again.md) has the options.

**The cost.** Each request with a session enters and leaves the node's count, under a monitor. While the room was full, a request behind a slow one of its own session got a 503, which was [a bug of its own](parallel-requests-are-refused.md).

**The test.** `BusyLocksIT.requestsThatWaitForTheirSessionsCountTowardsTheBound`.
