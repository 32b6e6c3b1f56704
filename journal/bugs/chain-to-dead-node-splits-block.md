# A dead node at the end of a chain of waits splits a block (fixed)

- **Found** by an independent, model-run test of the fix for [dead-node-splits-block](dead-node-splits-block.md), on real processes.
- **Showed:** with a lease of 15 s, a block was saved in two batches. A second node's `compute` kept its key and waited for a third node's monitor, whose holder waited for a dead node's lock.
- **Cause:** the second node sees a thread in the lock that it waits for, so its clock for deadlocks runs.
- **Fix:** a node whose clock for deadlocks stands still does not answer other clocks' probes. So theirs stand still too, however long the chain is. It does so for at most two leases and 3 s, since the nodes of a real ring could keep each other in that belief.
- **Test:** `PatienceIT.norAChainOfWaitsThatEndsAtOne`.
- **Cost:** nothing while no thread waits for 0.4 s. After a fault, a real deadlock between nodes can last that much longer. Each link takes about 0.8 s to notice, so a chain of over five nodes may still pass for a deadlock.
