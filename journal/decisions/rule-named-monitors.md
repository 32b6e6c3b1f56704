# When a named monitor takes its shared lock, and under which names

**The problem.** Independent, model-run tests found fourteen bugs in the monitors of services and values. Each came from a guess: a list of the calls that use shared data, a lock that was taken after a clock or another lock, or one name where an object had several.
A program must see what it would if the lock were taken as the block begins. A block that touches only its node's state should stay fast, and need no server. Where both cannot be had, the first wins.

## The rules (efc8e28da, 493fa0006)

| Rule | What it replaced | Bugs |
|---|---|---|
| A use of shared data is seen where every path passes: a new strand, a hand-over, a statement that is run, a call with a file | Lists of `java.util`'s methods and of file classes | `late-monitor-writes-removed-root`, `spring-executor-takes-no-lock`, `kept-statement-takes-no-lock` |
| A statement that may use shared data after a lock or a clock takes its lock before that step | Turning early for good after a wait under an inner monitor | `late-monitor-reads-old-clock`, `string-monitor-deadlocks-logger` |
| Early and late threads may meet at one monitor (`Door`), so the habit belongs to the statement | A habit for each object, the rules for changing it, and timed tries after `wait` | `local-method-waits-in-outage` |
| An object keeps every name, also once it is stored, and a thread takes them all in order | The first name, and a stored object's own lock alone | `common-lock-has-two-names`, `bean-lock-has-two-names`, `proxied-bean-lock-is-local`, `renamed-bean-sells-twice`, `listed-bean-still-shared`, `stored-service-loses-its-lock` |
| A second strand holds the lock where the thread's own may not | No lock at all | `bean-monitor-is-local-in-snapshot` |

## Options

Only the chosen ones were built. The others were rejected by reasoning, apart from the first, which [was measured before](../bugs/singleton-monitor-two-nodes.md#the-lock-is-taken-at-the-first-use).

| Question | Option | Verdict |
|---|---|---|
| When | Always as the block begins | Local blocks fall from millions a second to thousands |
| | As it begins, if its code could reach shared data | Any map could be shared, so that is every rate limiter with a clock |
| | A statement's first visit always takes the lock | A local loop that never leaves its monitor would keep all other nodes out for good |
| | **At the first lock or clock, if the code shows a later use, or one has been seen** | Chosen. A path with no such step stays local. The code counts by the classes, fields and parameters in which the node has met shared objects |
| Order | Always the real monitor first | The node then sees one waiter at a time, so each turn serves one. And an atomic body that enters twice deadlocks |
| | **Both orders, with a handshake** | Chosen. Otherwise one shared method makes the bean's local ones wait |
| Tasks | Every hand-over | Caffeine's upkeep and a log's rotation would make a local cache wait |
| | **Those that the program asks for,** by the method that it has called | Chosen |
| Files | A hook in the JDK | Class loading, time zones and logs open files too, and only a list could tell them apart |
| | **Any call of the program's that is given a file** | Chosen. It misses a file that a library finds by itself |
| A stored service | Refuse the store | Programs that store a task with its service work today |
| | Give its names to every shared instance of its class | A class that is both a bean and data would have one lock for all its data |
| | **A note under its id** | Chosen |

## Cost

Calls a second on two nodes of four threads, together, in three runs of 2 s. The nodes and three servers had four cores of a busy machine, so only large ratios mean anything.

| The block | 0.3.0 | Now |
|---|---|---|
| Counts in a helper object | 8.8 to 10.9 M | 5.7 to 7.9 M |
| Logs, reads the clock and fills its own map | 8.4 to 9.3 M | 3.8 to 7.0 M |
| Works locally under one of 10,000 strings | 10.9 to 14.6 M | 8.5 to 12.5 M |
| Is local, beside a method that always reads shared data | 54,000 to 78,000 | 3.9 to 5.9 M |
| Reads a shared field on one call in 100 | 0.7 to 1.2 M | 0.5 to 1.0 M |
| The same, after it has read the clock | 1.4 to 1.7 M | 50,000 to 142,000 |
| Reads it on every call | 120,000 to 154,000 | 81,000 to 130,000 |
| Writes it on every call | 1,715 to 1,765 | 724 to 1,740 |

The sixth row is the price of the right time. A lock with several names pays for each: in one mixed run on three nodes, it served 268 sections with three names, 1,464 with one, and 946 in 0.3.0.
That run had atomic bodies, snapshots, nested monitors and waits. It lost no update, also with one node of 0.3.0.

## Wrong guesses

- That a library's monitor should count as a lock where it is entered. Reading a block's code loads classes, whose loader has monitors, and the stack overflowed. The call into the library counts already.
- That a hand-over always has a joined heap. The node's own threads hand tasks over while it joins, and one node broke down at its start.

## Left

No reading of code can show what a callback or a library will do. So a statement's first such use on a node may still follow a clock or an inner lock. To take the lock before every callback would make each local cache with a loader wait for other nodes.
