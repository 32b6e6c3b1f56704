# Waiting, explicit locks and queues

The stripe knew objects and locks, and programs need more: `wait`, conditions, latches, queues.
Adding wait sets to the server would have added state to rebuild after each failover. So everything
here is built on the node, from one primitive: sleep until a copy is invalidated. The options below
were weighed on paper; only the chosen ones were built and timed.

## Wait sets

| Option | Why not, or why |
|---|---|
| Every `notify` bumps a counter | Each becomes a write, even with nobody waiting, and the counter stays for good |
| One entry for each waiter, and `notify` removes one | The wake-up is lost if that waiter's node dies |
| One entry for all, which a signal removes | Chosen. A `notify` with no waiter is a cached read, and an idle lock stores nothing |

The entry counts its waiters, so that the last to time out can remove it. At first a killed waiter
left it until the next signal, which for a name that is used once never comes.

| Remedy | Why not, or why |
|---|---|
| Nodes sweep the entries, and probe a lock that live waiters hold | A timer, and a probe for each live waiter from each node |
| The entry goes when its lock's object does | A name has no object, and a map would count the entry as its own |
| The entry belongs to a new empty object that only its waiters hold | Chosen. The collector already frees a dead map's buckets. Each round of waiting leaves one small object for it |

Wait sets, guards and names first had buckets among the maps'. A key that hashed to a wait set's bucket
would have had two locks guard the same slots. Stored maps use every hash, so none could be set aside.
Ordinary ids never reach the top bits, so the three moved there, and stored data needed no change.

Latches, semaphores and queues do not use wait sets. Joining one is a write, so a timed `poll` that
found nothing would have published the caller's half-done work. Each has a number that every change
moves, and its waiters watch that.

## Substitutes

Collections stay the JDK's own until shared. Locks do too. Queues cannot: a thread that is blocked
in the JDK's `take` can be woken only by an element or an interrupt, and a consumer is often started
before its queue is shared. So a queue is always a collection under a lock.

A lock or queue keeps its state in a second object. With one id, `synchronized (queue)` would have
been the queue's own lock.

The node cannot downgrade a hold. So a writer takes a gate before the lock, and downgrades by
releasing the lock and reading it again while it still has the gate. That costs writers a second
grant.

## What went wrong

The first readers' test hung. It tried the write lock, failed, and then asked for the read lock
while another node was still reading. A request could not be withdrawn from the stripe, so the
abandoned one held the new reader back. For a while the test tried the write lock last, which hid
the fault. There is now a message to withdraw a request, and the test has its first order back; see
[snapshots-and-probes.md](snapshots-and-probes.md).

## Timings

JDK 17, medians of five, on 32 cores at a load of about 55 from other work. So the differences
between local figures are rough, and those that wait for a save are mostly that load.

| Unshared | JDK | Woven |
|---|---|---|
| `ReentrantLock`, lock and unlock | 17 ns | 23 ns |
| Read lock, lock and unlock | 24 ns | 27 ns |
| `LinkedBlockingQueue`, put and take | 82 ns | 176 ns |
| `ConcurrentLinkedQueue`, add and poll | 38 ns | 66 ns |
| The same, a million over four threads | 284 ms | 85 ms |

The last row was a surprise: the guess was that one lock would lose under contention.

| Shared, three servers | |
|---|---|
| Lock and unlock with the grant here | 363 ns |
| The same for a read lock | 390 ns |
| The same for a name, with its hashing | 804 ns |
| `synchronized` and `notify`, nobody waiting | 266 ns |
| `poll` of an empty queue | 288 ns |
| Put and take on one node: two saves | 4.8 ms |
| The same with 100,000 elements queued | 6.2 ms |
| There and back between two nodes, by `wait` and `notifyAll` | 23 ms |
| There and back through two queues | 34 ms |

## Names used once

`LockNamesIT` locked 50 million names from 256 threads of one node with a 16 MiB cache, in 1,298 s on
a busy machine with only the first-tier compiler.

| Names | Active's live heap (MiB) | Each mirror's | The node's | Grants |
|---|---|---|---|---|
| 2 million | 12.2 | 6.2 | 29.4 | 80,659 |
| 26 million | 11.6 | 5.8 | 29.1 | 80,659 |
| 50 million | 11.8 | 5.8 | 29.1 | 80,659 |

A first run seemed to grow by 5 MB a round. That was dead space which the serial collector leaves in
three of four full collections, and which a histogram counts as live.

## Virtual threads before JDK 24

Only JDK 17 and 25 had been tried. On 21, 10,000 virtual threads on one core hung. A thread inside
`synchronized` keeps its carrier while it parks, and it waited for a lock that had been handed to a
thread with no carrier. One JVM cannot hang so, because there a monitor's waiters keep their carriers too.

| Option | Why not, or why |
|---|---|
| Take no real monitor for a shared object | The woven code would need two copies of each block, since the compiler wants balanced monitors. Not built |
| Add a spare carrier for each pinned thread | The JDK stops at 256, and the hang returns. Not built |
| Keep the carrier in every wait for the heap, by sleeping in `Object.wait` | Chosen. The JDK then adds spare carriers itself. Waits for explicit locks, queues and conditions still give theirs up |

The cost, on JDK 21 to 23 only, is that at most 256 virtual threads wait for the heap at once.

## A lock that was still held after its unlock

`isLocked` was once true after an unlock. If a lock is shared while it is held, a thread of the runtime holds the shared lock until the plain
one is free, and it let go a moment after `unlock` had returned. The last plain holder now waits for that.
