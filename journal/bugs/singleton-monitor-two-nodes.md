# Updates under a service's own monitor were lost on two nodes

Fixed for Spring's singletons and for named services, by [a shared lock](#a-shared-lock-by-the-services-name). [The same for statics and `ReentrantLock`s](../decisions/static-locks.md) was built, and removed. The rest of this entry is about the checks, which still guard every other unshared lock.

Those are complete but for writes that rest on other data, and together with `early-read-of-old-version`. Where threads are kept apart with no lock, no fix is possible.
[A later rule](../decisions/rule-unshared-locks.md) covers executors with one thread, atomic bodies and every spelling of a limit.

**How it showed.** `synchronized void sell() { show.setSold(show.getSold() + 1); }` in a singleton is exact on one JVM. On two nodes, 400 calls returned and the heap had about 300.
Volatile fields, atomics and concurrent maps did the same.

**Cause.** Reads under an unshared lock were forgotten at each shared lock or volatile read, the setter's lock excused the other node's change, and buckets were never checked.
A read of an old version, in a getter's moment, was not noted as old.

**Fix.** While a thread holds an unshared lock, the node keeps a digest of what it last saw in each field, element and key. A write is refused, as it is drafted, if the place now holds
something else and another node has changed it. A new read replaces the digest, so double checks and atomic calls pass.

Listing reads by object, as a section does, was not enough. `put` reads its map too, which would hide the change, and a change to one key would refuse a write to any other.
So collections name the key that they used.

**Other locks.** At first only monitors and the application's own `ReentrantLock`s counted. Now every woven class, a library's too, reports its calls on the JDK's
exclusive locks. Hooking those classes themselves would have put a thread-local look-up into every executor and queue. Tomcat is left out: it holds a connection's lock for a whole request,
so no request could have shipped. A semaphore is a lock until it shows a second permit or is released by a thread that does not hold it. Otherwise a signal would leave its receiver locked for good.
A run-once gate did just that at first, so a permit that has never come back counts only until the end of a method that also releases it.

**Other writes.** A `getAndSet` is judged as a `set`, unless its result is used and its value is a constant: `if (n.get() > 0) send(n.getAndSet(0))` is right on two nodes.
An addition is judged against the size that the program last asked for. Only a collection's shell can note that, since `add` itself calls `size`.

No object holds the size of a concurrent hash map, so a thread that has counted one takes a turn to add, and counts again.

**What no check can see.** Threads may be kept apart with no lock: by one executor thread, or by a protocol of their own, such as a spin on a flag or a coroutine's mutex. And a write may rest on a read of some other place.
A thread that calls `getSold()` and then `setSold(5)` is right on two nodes, and the heap sees the very same calls from one that has worked out the 5. Under a lock we refuse both, since the lock says that the read matters.
With no such sign, refusing would fail every request that overwrites what its pool thread once read.

**A function that ignores the old value.** Under an unshared lock, `n = count.get(); count.updateAndGet(x -> n + 1)` lost updates, and so did such a `compute` or `merge`.
The agent now marks a lambda that never loads that parameter (`BlindFunctionWeaver`), and the call is judged as a `set` or a `put`.

**A limit on an atomic.** Found while fixing that: `if (sold.get() < limit) sold.incrementAndGet()` oversold. Where a comparison decides whether its method adds to an atomic, the node notes the range of values with the same outcome (`NumberWeaver`, `UsedNumbers`).
The addition is refused if another node has moved the value out of it. A comparison in another method than the `get` or the addition is not seen.

**Needless refusals.** Any `size()` refused the next addition if another node had added meanwhile, which in a tight race was 20 to 50% of calls. Now a size that is only logged is not noted,
and one that is only compared is noted as such a range. Nor is a view that is made only to remove from. A size that leaves its method, or a walk, still counts:
`save(list.size())` may number a ticket or feed a gauge, and whether the number matters is undecidable in general. Saving both would hand out one ticket twice.

**Other data.** The commit "Try refusing a write if any data read under its unshared lock has changed" built the check. It caught the staged case, but refused three right programs of `LocalLockIT`.
And in a tight race of `if (a + b < limit)`, with one node adding to each, both still passed in 102 of 200 rounds, since neither had heard of the other's write yet.

A check by the servers would close that race, but no check can spare the right programs. `aWriteThatRestsOnOtherDataIsSavedIfItOutlastsTheKeptGrant` and `aWriteThatRestsOnASettingIsNotRefusedAsThatChanges` differ only in what the number means: a count of sales, or a switch that closes them.
Refusing both would fail a correct request whenever a setting changes. The same holds for `n = count.get(); count.addAndGet(-n)`, which is right beside other nodes' additions, and wrong beside another such drain.

**Cost.** Under an unshared lock, each read of a field takes the node's mutex, and nothing ships. A write that ignores what the thread read may now be refused, if another node raced it.
A `size()` that is compared or logged gains two or three static calls, which do nothing on an unshared collection. More library methods are woven, and each call on a JDK lock costs a thread-local look-up.

**Tests.** `LocalLockIT`, `UsedNumbersIT`.

## A second attempt at writes that rest on other data

662672a7 refused a write if a field that the thread had read since its last write had another value now, unless the program listed that field as a setting or a gauge.
It was removed. In CI, its test saw a write saved after the rival's change had returned. The likely cause is that the node compared with its own copy before the invalidation came.
A sound check must ask the servers. `LocalLockIT.aWriteThatRestsOnOtherDataIsRefusedIfItOutlastsTheKeptGrant` is expected to fail.

## A third attempt (3f549f89, removed)

Before a write under an unshared lock, the node asked the stripe of each field that the thread had read, and compared values. To spare settings, a field counted only once some node had written it under such a lock.
That refused an oversell that rested on another field, though not `if (sold < 9) sold++` or a read of a collection. An independent, model-run test of the change then found three right programs that it broke, each on two nodes with no fault:

| Find | With it | 45bfa442 | To try |
|---|---|---|---|
| `ticket-number-is-refused`: `seats.put(show.next(), 1)`, where `next` reads back its own increment | 22 of 97 calls refused | 0 of 266 | Note no read of a field that the section has written |
| `double-check-is-refused`: a counter is raised between a check and its repeat under the shared lock | 79 of 158 refused | 0 of 420 | Let a read under the lock replace the earlier one |
| `getter-in-loop-costs-round-trip`: 2,000 writes, each after a synchronized getter | 2 calls in 17 s | 120 in 3 s | Ask once for each batch, and only about marked fields |

It also missed a field that was read by reflection.

## The third attempt, mended (44777fa8 and b3bdb4bf, removed)

- A read of the thread's own write is no premise, while the shared lock of that write is held.
- A new read replaces the earlier one. The read in `sold++` must not, and at run time it looks like a double check's. So when the two reads differ, the node looks at the writing method's code (`Increments`). That also refuses `if (sold < 9) sold++`, if the first read is known to be a test. To refuse after any read failed `UnseenChangeIT.dataMayPassToAThreadThatKeepsAnUnsharedLock`. Marking such reads in the weaver would have cost every `i++` on a field.
- That still refused 17 of 45 calls of the double check, at the counter between its reads. So a field that a method with a lock only compares or logs now counts by its outcomes, as a size does (`TestedFields`).
- A stripe is asked once for each batch, and only about a field that has a mark.
- A read by reflection counts.

**Cost.** Under an unshared lock, a batch that follows a read of such a field waits for one more round trip. Each such comparison gains three static calls. A getter's result that is only logged, or is far from its limit, refuses the next write too if another node has just changed it. The message names the line that lists it.

**Still open** for an increment straight after a test through a getter or in a helper, and for a write that rests on another collection, array or atomic. Those have no name under which to mark them as guarded or to list them, so a check would refuse every service that reads a changing table of settings.

**Tests.** `PremisesIT`. Its last two are expected to fail.

An independent, model-run test of that check found three more misses, which [the Javadoc](../../client/node/src/main/java/io/oneheap/node/engine/conflicts/package-info.java) lists: a test of two fields that have both changed, an increment by a call's result, and a log line that reads the field again. It refused 29 other pairs of a read and a write. It also found [unused-read-breaks-transfer](unused-read-breaks-transfer.md).

**Why it was removed.** The same test found [start-up-log-fails-spring-node](start-up-log-fails-spring-node.md): an ordinary application could not start under traffic, three times of three. That is no rare refusal. Each of the two tests of this check has found right programs that it fails, since nothing shows whether a write rests on a read.
Left to try: count only the application's own unshared locks, and only reads that reach a branch in the method that took the lock.

## A shared lock, by the service's name

No check can tell the right program from the wrong one, but none is needed if the lock does what it does in one JVM.
`Heap.shareMonitors` names a service and the locks in its fields, and the starter's `BeanMonitors` calls it for each singleton. The monitor then takes the shared lock of that name, and after it the real monitor.
[value-monitor-is-local](value-monitor-is-local.md#the-statement-decides) has the reasons for that pair and its order.

| Question | Choice | Why |
|---|---|---|
| The name | The bean's name and its class | With the application's name, a web tier and a worker of one program would not exclude each other. Too much exclusion costs only time |
| Connecting | Naming needs no heap | A post-processor that asks for the `Heap` bean can form a cycle with the application's own |
| Proxies | The bean is named before its initialization, and its proxy afterwards, apart | They are two monitors in one JVM too |
| Fields | Plain objects, arrays, collections and the program's own objects | A stream or a socket is locked for its own sake, perhaps for a blocking read |
| Sparing | For each statement, as the class is woven (`NamedStatements`, `LocalCode`) | Every statement takes the real monitor, so they need not agree. A `notify` is spared only if all of its class is, since a waiter elsewhere may wait for shared data |
| Taking the lock only at the first use of shared data | [Built later](#the-lock-is-taken-at-the-first-use), in place of that sparing | It seemed to need a hook in every read, and to leave a file or a database unguarded |
| The checks of unshared locks | They stay on under such a monitor | Nodes of an older release take no shared lock |

**Cost.** Calls a second on all nodes together, in a tight loop. The nodes and three servers had four cores of a busy machine, so only the ratios mean much.

| The bean's method | Nodes x threads | No name | Named | Named, with open turns |
|---|---|---|---|---|
| Counts in its own `HashMap`, and is spared | 2 x 4 | 5.9 M | 6.4 M | |
| | 4 x 8 | 16.3 M | 15.6 M | |
| Counts in a helper object of its own, which is not followed | 1 x 1 | | 380,000 | |
| | 2 x 4 | 8.1 M | 11,000 to 14,000 | 38,000 to 41,000 |
| | 4 x 8 | | 4,600 to 5,400 | 26,000 to 32,000 |
| Raises a shared count by its getter and setter | 2 x 4 | 850 | 650 to 980 | 690 to 1,090 |
| | 4 x 8 | 680 | 440 | |

So a bean that guards only local state, in a way that cannot be seen, does fall to the speed of a hot lock. Open turns let threads that come during a turn join it, within the same 256 entries and 5 ms.
That is the commonest use of `synchronized` in a bean, so it was a new bug. The next section mends it.

**A fault on the way.** The starter asks the JVM whether a request waits for a job's monitor, and the JVM does not see a wait for a shared lock. So `RequestsIT.aJobIsToldOfADeadlockWithARequest` failed.
Setting the thread's park blocker did not help, since the node sleeps in `wait`. The starter now asks the runtime too. Across two nodes that deadlock is new, and ends at the session's time limit.

## The lock is taken at the first use

A thread takes only the real monitor, and leaves a hook on its strand. The next read, write or lock runs that, and it takes the shared locks of the monitors around it, outermost first (`NamedMonitors`).
What the thread did before could not affect another node, so the block is as if it had begun there. Reads under an unshared lock already miss the fast path, which therefore has no hook. The analysis of each class's code is deleted.

| Question | Choice | Why |
|---|---|---|
| Always late? | No: a `MonitorHabit` turns early after four uses close together, and late again after 64 visits with none | A late thread waits inside the real monitor, so each turn serves one. Turning early for good would leave a local cache slow after its first miss |
| Both orders at once | Never for one object. The habit changes only inside the real monitor, and a thread checks it again once it has either lock | A thread at the door would hold the lock that the one inside needs. That also rules out a habit for each statement |
| `atomically` | Turns it early | The body keeps the lock, and may come to the door again |
| A first use under an inner monitor | Turns it early for good | Waiting there can close a circle of three threads that one JVM would not have. That stays possible once for each object and node, and at each late use under an inner `ReentrantLock` |
| Files, databases and tasks | A hook ahead of such calls (`OutsideWeaver`) | They use no shared object on this thread. With H2's own client making the statements, two nodes' 400 raises gave 400 |
| `notify` with no use | Looks for other nodes' waiters under a read grant, which all nodes keep. If that takes 100 ms, another thread wakes them later (`FarWaiters`) | A local queue must not wait in an outage. Asking on each call gave 51,000 calls a second |
| A `@Delegated` method | Takes no such lock | It may take no other, and a call of a synchronized bean was refused |

**Cost.** Calls a second on two nodes of four threads, together. The nodes and three servers had four cores of a busy machine, so only large ratios mean anything.

| The block | 0.2.0 | Lock at the door | Lock at first use |
|---|---|---|---|
| Counts in a helper object | 5.3 to 7.5 M | 1,100 to 3,100 | 0.8 to 4.2 M |
| The same, and calls `notifyAll` | 4.8 to 5.9 M | 1,800 to 9,300 | 0.4 to 1.4 M |
| Reads a shared field on one call in 100 | 4.1 to 5.9 M | 12,000 to 20,000 | 110,000 to 710,000 |
| Reads it on every call | 640,000 to 740,000 | 5,600 to 33,000 | 2,200 to 29,000 |
| Raises a shared count by its getter and setter | 300 to 440 | 210 to 410 | 210 to 490 |
| Works locally under one of 10,000 interned strings | 2.0 to 3.0 M | 4,100 to 5,300 | 0.5 to 2.6 M |
| Works locally under one of 100 small boxes | 3.1 to 3.3 M | 30,000 to 40,000 | 0.7 to 2.7 M |

**A fault on the way.** With 40 threads a node, turning early stalled for over 20 s. The threads that were already at the real monitor had to outwait each newcomer that had the lock, with ever longer tries.
A newcomer now gives the lock back while such a thread needs it. That helps threads that return from `wait` too.

In an outage of 14 s, a bean with a local queue, `wait` and `notifyAll` paused once for 100 ms. Two nodes that took turns by `wait` on a bean went on after that outage, and after one had lost its lease.

A block that reads shared data on most calls still runs at the speed of a hot lock. Nothing shows whether a write will rest on the read.

[A later rule](../decisions/rule-named-monitors.md) replaces the habit for each object, and the lists of calls that hand over a task.

**Left.** A block that guards only a call to another server.
Also a service outside Spring that nobody names; and in any service, a class's or a static's monitor, a `ReentrantLock`, and a lock that is made after the naming. Those have only the checks above.

**Tests.** `ServiceMonitorsIT`, `LateMonitorsIT`, `BeanMonitorsIT`, `NamedStatementsTest`.
