# A stored value's monitor kept out only one node's threads

- **Found by:** a model-run reading of the manual's limits, and then an independent, model-run test of them.
- **Showed:** two nodes raised a number in a file under `synchronized` on a stored `UUID`. 1,000 raises returned, and the file had 505.
- **Cause:** a value is no object of the heap, so it had no shared lock, and the JVM's own monitor was taken.
- **Options:** throwing at such a monitor would stop programs that are right. A named lock gives what one JVM gives.
- **Fix:** `MonitorLocks` names a lock by the value's number. A thread that is inside the real monitor when it stores the value takes that lock too. Later threads of its node wait until the real monitor is free, and then take the shared lock alone. Holding both would deadlock with `heap.atomically`, which keeps shared locks and not real ones.
- **A wrong guess:** that the next thread to enter would do to wake a waiter from before the store. None need come, so the store wakes it.
- **Cost:** such a block now costs what a shared lock costs, and waits in an outage. Nodes of 0.1 do not take the lock, so it holds once all nodes are upgraded. Each unshared monitor costs two more look-ups by class.
- **A failed attempt** (ba25139d) also named locks by a string's text and by a box's or a time's content. An independent, model-run test of that commit found five new bugs in half an hour. Two nodes deadlocked when one first stored a string under its monitor and an inner lock, since a text's lock may be taken already (`first-store-inverts-lock-order`). And a node's own static `Integer` or literal became a shared lock: it waited for other nodes, did nothing in a snapshot, lost a `notify` across `Heap.connect()`, and had right programs refused (`static-lock-waits-for-other-node`, `snapshot-drops-local-monitor`, `connect-loses-notify`, `box-monitor-refuses-constant`). That part was removed.
- **A second failed attempt** (83976456) refused writes to atomics and concurrent maps under the monitor of a string, box or time that had been in the heap. It failed both right programs of `ValueMonitorsIT` that write so: one counts in an atomic, and one holds its node's own literal. And the test of the bug still failed, since a file under such a monitor is no shared data.
- **Still open** for strings, boxes, times and constants. Their content does not tell a value from the heap from a node's own static. For an enum constant or a small box the two are one instance, so nothing at the monitor can tell them apart.
- **Left to try:** for strings and large boxes, refuse the monitor of an instance that this node decoded from the heap. That would also stop a program which guards only its node's data with it.
- **Test:** `ValueMonitorsIT`.
