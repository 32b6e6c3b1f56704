# A stored value's monitor kept out only one node's threads

- **Found by:** a model-run reading of the manual's limits, and then an independent, model-run test of them.
- **Showed:** two nodes raised a number in a file under `synchronized` on a stored `UUID`. 1,000 raises returned, and the file had 505.
- **Cause:** a value is no object of the heap, so it had no shared lock, and the JVM's own monitor was taken.
- **Options:** throwing at such a monitor would stop programs that are right. A named lock gives what one JVM gives. It adds no deadlock that one JVM lacks, but for two distinct equal strings (`value-has-no-identity`).
- **Fix:** `MonitorLocks` names a lock by the value's number, text or content. A thread that is inside the real monitor when it stores the value takes that lock too. Later threads of its node wait until the real monitor is free, and then take the shared lock alone. Holding both would deadlock with `heap.atomically`, which keeps shared locks and not real ones.
- **A wrong guess:** that the next thread to enter would do to wake a waiter from before the store. None need come, so the store wakes it.
- **Cost:** such a block now costs what a shared lock costs, and waits in an outage. Nodes of 0.1 do not take the lock, so it holds once all nodes are upgraded. Each unshared monitor costs two more look-ups by class.
- **Left, as `constant-monitor-is-local`:** an enum constant or a static constant is each node's own, also after it was stored, and so is a literal that this node has neither stored nor locked a copy of. A node cannot tell `synchronized (order.status)` from a lock on its own statics, which must not wait for other nodes. And a thread that is inside a value's monitor while another thread first stores it keeps out only its own node, until it leaves.
- **Test:** `ValueMonitorsIT`.
