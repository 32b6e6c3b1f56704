# A dead node at the end of a chain of waits splits a block (open)

- **Found** by an independent, model-run test of the fix for [dead-node-splits-block](dead-node-splits-block.md), on real processes.
- **Showed:** with a lease of 15 s, a block was saved in two batches. A second node's `compute` kept its key and waited for a third node's monitor, whose holder waited for a dead node's lock.
- **Cause:** the second node sees a thread in the lock that it waits for, so its clock for deadlocks runs.
- **Not fixed:** [the rule](../decisions/rule-deadlock-clock.md) says why following the chain was not tried.
- **Test:** the slow case of this name.
