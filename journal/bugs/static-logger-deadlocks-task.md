# A static logger deadlocks with a task

- **Found** by an independent, model-run test of [the static locks](../decisions/static-locks.md), on real processes.
- **Showed:** a `static synchronized` method appended a line to its node's own file. A task logged, and then locked a show. A request logged under that show's lock. Both hung. In 0.3.0 and on a plain JVM both ended.
  With no deadlock, eight tasks of 1 s that each logged one line took 9.3 s, and 1.7 s in 0.3.0.
- **Cause:** a file counts as shared data, so the class's monitor takes a shared lock. A task is an atomic body, which keeps each write lock to its end. So a lock inside which the program takes no other becomes an outer one.
- **Fix:** static locks stay on their node, as in 0.3.0. **Cost:** [two nodes can again be inside one](singleton-monitor-two-nodes.md).
- **Test:** the fixed case of this name.

## The same lock in other programs

Two nodes on crowded cores, one run each.

| The static lock guards | 0.3.0 | With the shared lock |
|---|---|---|
| A lazy getter of a root, or a hand-over to a pool, in an atomic body | Ends | Deadlocks likewise |
| Cached properties with an expiry, never reloaded in the run (`static-cache-takes-turns`) | 160,000 and 306,000 calls a second | 36 and 45 |
| The node's own log file | 9,600 and 8,400 | 17 and 10 |
| Either of those, with no server | Answers | Throws after 30 s |
| The refresh of the node's copy of a shared map, by `tryLock` (`static-try-skips-own-refresh`) | None of 10 skipped | 5 skipped |
