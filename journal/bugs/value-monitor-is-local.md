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
- **It stayed open** for strings, boxes, times and constants. Their content does not tell a value from the heap from a node's own static. For an enum constant or a small box the two are one instance, so nothing at the monitor can tell them apart.
- **Not tried:** for strings and large boxes, refuse the monitor of an instance that this node decoded from the heap. That would also stop a program which guards only its node's data with it.
- **Test:** `ValueMonitorsIT`.

## The statement decides

The first attempt decided by a value's history, and took the shared lock in place of the real monitor. Now the code decides, and the real monitor is always taken.
In the named packages, `synchronized` on a string, a box, a time or a constant first takes the shared lock that its content names (`MonitorNames`, `NamedMonitors`). A statement that names a literal or a static field does not.

| The first attempt's bug | Why it cannot recur |
|---|---|
| A first store inverted the order of locks | A store takes no lock |
| A node's own static waited for other nodes, or had writes refused | Its statements take only the real monitor |
| A snapshot dropped the monitor | It takes the real one |
| A `notify` was lost across `Heap.connect()` | Every waiter sleeps in the real monitor |

- **The order.** Taking the real monitor first would reuse `InheritedMonitor`. But `atomically` keeps the shared lock after the real monitor, so a body that entered again would deadlock with a thread at the door. And the node would see one waiter at a time, so each turn would serve one.
- **`wait`** returns inside the real monitor, without the shared lock. The thread tries for that with a growing limit, and leaves the monitor for 1 ms between tries, while newcomers wait. A proxy strand cannot take the lock for it, since the thread would not see what the last holder has yet to save.
- **A static constant** gets its name when the node first stores or reads it. Until then only the node's own statics lead to it, as with a `LOCK` that a getter returns.
- **Cost.** The best of 8 s on a plain `Object` was 160 ns, against 165 ns in 0.2.0; on an unshared object of the program's, 43 against 44; on a shared one, 304 against 319. A string's monitor with an idle grant takes about 3 µs, against 0.25 µs, and each `wait` on it starts a thread.
- **Left:** a statement that names a literal or a static field, or is in a library, keeps out only its node. So does the monitor of an `Optional`, a `List.of` or another value with neither number nor name (`ValueMonitorsIT.norAreTheyInAnOptional`). Equal strings have one lock, even if they are not interned.

## Only once it is needed

A lock for each id around local work fell from millions of calls a second to thousands, and two threads could no longer hold equal strings that were not interned.
So these monitors too [take their lock at the first use of shared data](singleton-monitor-two-nodes.md#the-lock-is-taken-at-the-first-use), which has the figures.

- **A value that has been in the heap** still takes it at the door. Its copies may be several instances, so even on one node only the shared lock keeps them apart. The result of `intern()` is one instance.
- **Left:** equal strings that are not interned still have one lock once their blocks use shared data. That matters only to a program that relies on both being inside at once.

## Literals and static fields

[The late lock for these statements](../decisions/static-locks.md) was built, and removed with that for statics. An `Optional`, a `List.of` and a statement in a library were not tried.
