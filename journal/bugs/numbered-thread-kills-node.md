# A thread with a `getId` of its own could make its node leave the heap (fixed)

- **Found** by a model that was trying to break the fix of [unrelated-monitor-ends-wait](unrelated-monitor-ends-wait.md), which caused it.
- **Showed:** a subclass of `Thread` numbers its workers from 0. Worker 0 signals from inside a block and then wants a monitor, whose holder reads the block's field. The read threw `IllegalArgumentException`, and the node left the heap.
- **Cause:** `TellerWaits` passed `Thread.getId`, which is not final, to the JVM's `getThreadInfo`, inside the core.
- **Found while fixing it:** threads that override `equals` shared one entry in `Bells`, so three of four hung for ever on a free lock. The last release does not have that.
  Equal ids or threads were also confused by `oneheap locks`, the check on concurrent modification, unshared semaphores, `removeIf` and the naming of roots.
  A thread that waited for a web session threw `IllegalArgumentException` if such a worker held that in `withLock`. On JDK 17, `ThreadInfo` gives a lock's owner by its `getId`, so that check accepts either id.
- **Fix:** all of these use the JVM's own id of the thread, from its field `tid`.
- **Test:** the case `fixed/numbered-thread-kills-node`, which fails in both ways without the fix, and `RequestsIT.aJobIsToldOfADeadlockWithARequest`.
- **Cost:** none measured.
