# A nested block starved on a busy lock

**Found** by an independent, model-run test at the limits. Among 450 plain callers of a train, one that also took a till's lock waited for 12 to 42 s.

**Cause.** Once the holder had fetched the till's lock, the call went to the back of a queue of 0.4 s or more. The lock was kept for 150 ms. After 1 s the call was handed back, and began anew.

**Fix.** The call goes to the head of the queue, and its waits for inner locks do not make it stale. [The decision](../decisions/inner-locks-of-calls.md) has the figures and the cost.

**Test.** `CollapseTest.anInnerLockThatAnotherNodeUses_behindABacklog`.
