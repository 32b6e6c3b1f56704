# The node's own patience counts only while it can see a deadlock

It ends `stall-splits-block` and `dead-node-splits-block`.

**The problem.** The node puts off writes, keeps a body's locks and hides drafts. Each of those can deadlock a program that one JVM would run, so each has a timer that splits the block or throws.
The timers measured elapsed time, and some assumed a lease of 3 s. So a pause, a failover or a dead node passed for a deadlock.

**The rule.** Such a timer reads `DeadlockClock`. That counts ticks, so it misses a pause. It stands still while a stripe does not answer, and while any thread of the node is queued for a lock in which no probe finds a thread.
A wait for a lock ends only once the holder's node says that nobody has left the lock for that long, by its own such clock.

| Option | Why not, by reasoning |
|---|---|
| Scale the constants with the lease | A real deadlock would last over a minute, and a failover adds another lease |
| Count the time in which a plain probe is answered | A line of short holders always answers, so overload would split blocks. So would a body that keeps a counter while it waits for the dead node |
| Follow the chain of waits from node to node | In a real cycle, nodes that had all been paused could go on telling each other that they wait for a silent one |
| A new message | A probe's number is the asker's to choose, and servers pass it on. The 16 highest now carry the seconds, so no server changes |

## Every such constant

| Where | Limit | Ends in | Now |
|---|---|---|---|
| `DeferredAdditions` | 1 s | A split | Counts sleeps, and rounds between looks at a clock with no addition or wait for the heap between them. A round counts for 50 ms at most |
| `LockSets` | 5 s | A split | Kept by one thread |
| `Clears`, `WritersGate`, `KeyTexts`, `Fences` | 5, 5, 3 and 60 s | An exception | Kept by one thread. `BodyLocks` had its own loop for the gate, which is deleted |
| `LateWrites`, `Attempt.end` | 1 s | A result is not cached; a task runs again | Kept by one thread |
| `TaskOrder`, `DraftWaits` for a signalled read, `BodyLocks`, `ConstantFields` | 2, 5, 5 and 5 s | An exception | The clock. It replaces three different tests for an outage, and `TaskOrder` had none |
| `Moments`, the age of a call | 30 s | An exception | Starts again after a pause of 3 s. Waits were excused already |
| `LookUps`, `CacheRules`, `UpdateTurn`, `FarWaiters`, `LockSets`' order, shipping's limits | Up to 2 s | Another way to the same answer, or a cache's miss | Unchanged. The call is now `acquireUnlessSlow` |
| `DraftWaits` for a read with no signal | 1 s | The saved value, which an unlocked read may give | Unchanged, or every page would stall behind a block that waits for a dead node |
| `Probes`, for a timed try | 10 s | False, after the program's own limit | Unchanged |

Two more timers [came to this clock later](../bugs/two-timers-run-through-pause.md).

**Cost.** A release tests whether one map is empty. While some thread reads the clock, a lock that has been awaited for 0.4 s costs a probe every 0.2 s.
A real deadlock lasts until every stripe answers, and while any thread of the two nodes waits out a lease. A holder of 0.3.0 answers at once, so behind it the waiter's own 5 s decide.
A chain through a third node [came later](../bugs/chain-to-dead-node-splits-block.md). Additions had only their second for a bound on memory, so they are now saved at 262,144 calls.

**Tests.** `PatienceIT`, with a lease of 60 s. It does not reach `Clears`, `WritersGate`, `KeyTexts`, `Fences`, `ConstantFields` or `Moments`, whose own tests show only that a deadlock still ends.
