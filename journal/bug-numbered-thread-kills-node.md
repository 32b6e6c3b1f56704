# A thread with a `getId` of its own can make its node leave the heap (open)

- **Found** by a model that was trying to break the fix of [unrelated-monitor-ends-wait](bug-unrelated-monitor-ends-wait.md), which caused it.
- **Shows:** a subclass of `Thread` numbers its workers from 0. Worker 0 signals from inside a block and then wants a monitor, whose holder reads the block's field. The read throws `IllegalArgumentException`, and the node leaves the heap.
- **Cause:** `TellerWaits` passes `Thread.getId`, which is not final, to the JVM's `getThreadInfo`, inside the core. A positive id would ask about another thread. By reading, `SessionLocks` makes the same call.
- **Likely fix:** read the JVM's own id of the thread, from its field `tid`.
- **Test:** the case `open/numbered-thread-kills-node`.
