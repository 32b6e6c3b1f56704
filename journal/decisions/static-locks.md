# A shared lock for statics, literals and a service's `ReentrantLock`: built, and removed

This was built in 2cffc10e5 and ce75e24a9, with `StaticLocksIT`. An independent, model-run test of those commits then showed that it breaks ordinary programs, so it was removed.

| Program | With it | At 5a1543a9f |
|---|---|---|
| A `static synchronized` logger writes the node's own file. A task logs and then locks a show, while a request logs inside that lock | Both hang for good | All 150 sales end |
| A `static synchronized` cache of settings reads the clock, and could reload a file | 36 and 45 calls a second on two nodes | 160,000 and 306,000 |

Each figure is from one run on crowded cores. A file counts as shared data, and an atomic body keeps a named lock to its end, so a leaf lock becomes an outer one.
Counting only the heap's data for a static lock is untried. The rest of this page describes the removed design.

**The problem.** Under `static synchronized`, a lock in a static field or a bean's `ReentrantLock`, two nodes could both pass `if (sold < limit)`, and both sales were saved.
[Four checks failed](../bugs/singleton-monitor-two-nodes.md), since nothing shows whether a write rests on a read. [The late lock by a name](rule-named-monitors.md) had mended beans' monitors, and had never been tried for these.

## What was built

| Lock | Its name | How |
|---|---|---|
| One of the program's classes | The class's | `static synchronized` is woven as a block |
| What a static initializer stores, and the locks in its fields | The field's | As a service's locks, but a store in the heap drops the name |
| A literal, or a value in a static field | Its content | Never at the door for having been in the heap, which failed [the first attempt](../bugs/value-monitor-is-local.md) |
| A `ReentrantLock` in any such field, or a service's | The field's | `NamedExplicitLocks`: the JDK's lock first, and the shared one at the first use |

## Options

Only the chosen ones were built, apart from the first, whose first form was committed and then changed.

| Question | Option | Verdict |
|---|---|---|
| A block that only reads, as a static formatter does | The write lock, as a service's | By reasoning, all nodes would take turns at a lock that guards one node's `SimpleDateFormat` |
| | **A read lock, if its code shows no write** | Chosen. All nodes keep that grant. A write that the code hid is judged as before, and teaches the statement |
| | A read lock that is raised at the first write | Two nodes that had both read would deadlock, or one be refused |
| An explicit lock's order | The shared lock first, as at a `Door` | It needs a handshake that no `tryLock` fits |
| | **Always the JDK's lock first** | Chosen. Each turn then serves one thread. While an atomic body keeps the name, others wait outside |
| `tryLock` | Wait at the first use | A job that skips its turn would wait for another node's whole run |
| | **Try the name at once, if the code or the past shows a use** | Chosen |
| A signal with unsaved writes | Take the lock, as a service's `notify` does | Every hand-written local queue that a shared block feeds would be a hot lock |
| | **Only look for waiters** | Chosen. A far waiter that comes before those writes are saved can miss the signal, as it always did |

## Cost

Calls a second from four threads of one node, in one run of 0.8 s each, with all servers stopped. The JVM was cold, on three cores of a machine with a load near 90. So this shows only that local work needs no server.

| The block | Calls a second |
|---|---|
| `static synchronized`: counts; logs and reads the clock; returns a root that it fetched once | 660,000 to 860,000 |
| A static `Object`; a `ReentrantLock`; its `tryLock` | 1.3 to 1.7 M |
| Calls `notifyAll` or `signal` | 215,000 to 330,000 |

With two nodes and three servers that had just started on those cores, the same blocks gave 1,200 to 600,000 on each node, a block that read a shared field 200 to 1,600, and one that wrote 11 to 21.
No run of 0.3.0 was made beside these, and none on quiet cores.

A static lock's block that uses a file, a database or a task now waits for other nodes, and in an outage. Leaving one under which the thread has written saves the outer block's writes too, as at any inner lock.

## Left

A read-write lock, a semaphore, a lock that is made later, as in a map of locks, and a singleton that is made lazily. They have only [the checks](rule-unshared-locks.md).

