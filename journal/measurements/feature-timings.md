# Timings of single features

Each was taken once, on a busy machine, at a commit older than the present code. They show orders of magnitude.

## Calls

Nanoseconds on one thread, with all objects cached, on OpenJDK 17 and a 32-core machine that was
busy with other work, at commit `61f5d626` or earlier.

| | Unshared | Shared |
|---|---|---|
| One field, inside a call | 0.3 | 4.2 |
| One field, outside any call | 0.5 | 49 |
| A method that reads two fields | 0.4 | 55 |
| An element of a stream | 0.7 | 20 |
| A volatile field | 2.9 | 93 |
| A synchronized getter | 19 | 160 |

Each moment, and each unlocked read outside one, checks the lease against two clocks. That takes
about 45 ns, so a loop over many shared objects is ten times faster inside a call.

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=CallTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

## Collections

Bytes that a node sends for one change to 100,000 integers, frame header included. On several stripes, ids and stamps add up to about 12.

| | Add | Remove | Replace |
|---|---|---|---|
| `ArrayList` | 32 | 29 | 35 |
| `HashMap` | 57 | 49 | 37 |
| `LinkedHashMap` | 82 | 71 | 37 |
| `TreeMap` | 37 | 31 | 37 |
| `BitSet` | 36 | 36 | 38 |
| `PriorityQueue`, of its least element | 106 | 101 | |

A `PriorityQueue` is the JDK's binary heap, so a change also ships the up to 16 elements that it moves.

`TrafficIT` prints that table to its node's log.

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=CollectionTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

That starts three servers and two nodes, and prints this table for collections of integers. These are medians from
one run on JDK 17, on 20 cores of an AMD EPYC machine that had other work, at commit `61f5d626` or earlier.

- A *read* is a `get`, `contains` or `peek` on the writer's node, and includes about 3 ns of the harness.
  These figures leave out the [check of the lease](../../client/runtime/src/main/java/io/oneheap/runtime/calls/package-info.java), which adds about 45 ns outside a call or a lock.
  They also leave out the save that starts a `ConcurrentHashMap`'s iteration, and the check of a sorted collection's order at a first read.
- A *change* is a removal and an insertion, in the middle of a list or at the ends of a queue. It is timed
  inside `synchronized`, and then with the release, which waits for the save. The collections that need
  no lock save each of the two. Each row has only 150 ms, so the code for a change is partly interpreted.
- *Elsewhere* is a read under the lock on the other node. The first is a single sample, which for some
  classes includes the rewriting of the JDK.

| | Size | Read, unshared | Read | Iterate, each | Change | Change and save | First read elsewhere | Read elsewhere after a change |
|---|---|---|---|---|---|---|---|---|
| `ArrayList` | 10 | 3.4 ns | 4.1 ns | 4.9 ns | 52 µs | 2.1 ms | 4.3 ms | 2.1 ms |
|  | 100,000 | 3.5 ns | 8.7 ns | 7.2 ns | 48 µs | 1.4 ms | 13 ms | 1.5 ms |
| `ArrayDeque` | 10 | 2.3 ns | 4.3 ns | 9.1 ns | 16 µs | 870 µs | 3.5 ms | 1.3 ms |
|  | 100,000 | 3.0 ns | 4.8 ns | 7.7 ns | 32 µs | 820 µs | 5.0 ms | 1.3 ms |
| `LinkedList` | 10 | 3.1 ns | 30 ns | 8.8 ns | 10 µs | 670 µs | 2.1 ms | 1.3 ms |
|  | 100,000 | 5.6 ns | 30 ns | 7.8 ns | 21 µs | 760 µs | 4.3 ms | 1.2 ms |
| `HashMap` | 10 | 9.3 ns | 9.1 ns | 6.5 ns | 23 µs | 760 µs | 1.1 ms | 1.0 ms |
|  | 100,000 | 14 ns | 37 ns | 9.6 ns | 44 µs | 1.7 ms | 33 ms | 1.3 ms |
| `HashSet` | 10 | 4.3 ns | 11 ns | 6.5 ns | 13 µs | 760 µs | 1.7 ms | 780 µs |
|  | 100,000 | 8.0 ns | 19 ns | 10 ns | 14 µs | 1.0 ms | 15 ms | 650 µs |
| `LinkedHashMap` | 10 | 8.9 ns | 14 ns | 8.8 ns | 14 µs | 710 µs | 1.6 ms | 1.4 ms |
|  | 100,000 | 10 ns | 28 ns | 13 ns | 95 µs | 14 ms | 46 ms | 710 µs |
| `TreeMap` | 10 | 8.8 ns | 20 ns | 7.6 ns | 7.7 µs | 780 µs | 2.5 ms | 880 µs |
|  | 100,000 | 37 ns | 230 ns | 9.6 ns | 10 µs | 650 µs | 17 ms | 920 µs |
| `TreeSet`, by a lambda | 10 | 9.0 ns | 23 ns | 8.3 ns | 7.1 µs | 550 µs | 12 ms | 780 µs |
|  | 100,000 | 40 ns | 250 ns | 10 ns | 10 µs | 600 µs | 5.5 ms | 770 µs |
| `PriorityQueue` | 10 | 7.6 ns | 13 ns | 17 ns | 12 µs | 620 µs | 30 ms | 820 µs |
|  | 100,000 | 8.0 ns | 13 ns | 11 ns | 43 µs | 660 µs | 21 ms | 800 µs |
| `BitSet` | 10 | 6.9 ns | 38 ns | 150 ns | 3.8 µs | 680 µs | 21 ms | 560 µs |
|  | 100,000 | 56 ns | 41 ns | 39 ns | 4.7 µs | 660 µs | 630 µs | 1.1 ms |
| `EnumMap` | 10 | 4.1 ns | 17 ns | 37 ns | 17 µs | 690 µs | 21 ms | 1.1 ms |
| `EnumSet` | 10 | 8.0 ns | 50 ns | 22 ns | 14 µs | 710 µs | 31 ms | 850 µs |
| `ConcurrentHashMap` | 10 | 12 ns | 110 ns | 25 µs | 1.5 ms | 1.5 ms | 3.2 ms | 1.2 ms |
|  | 100,000 | 11 ns | 180 ns | 1.4 µs | 1.5 ms | 1.5 ms | 1.8 ms | 830 µs |
| `CopyOnWriteArrayList` | 10 | 7.3 ns | 88 ns | 19 ns | 1.6 ms | 1.6 ms | 2.7 ms | 1.4 ms |
|  | 100,000 | 7.8 ns | 110 ns | 12 ns | 1.5 ms | 1.5 ms | 4.1 ms | 1.1 ms |
| `synchronizedMap` | 10 | 250 ns | 230 ns | 32 ns | 1.5 ms | 1.5 ms | 4.9 ms | 1.3 ms |
|  | 100,000 | 44 ns | 170 ns | 17 ns | 2.4 ms | 2.4 ms | 25 ms | 1.0 ms |
| `LinkedBlockingQueue` | 10 | 20 ns | 130 ns | 24 ns | 1.2 ms | 1.2 ms | 3.5 ms | 730 µs |
|  | 100,000 | 20 ns | 130 ns | 13 ns | 1.1 ms | 1.1 ms | 9.6 ms | 870 µs |
| `PriorityBlockingQueue` | 10 | 24 ns | 140 ns | 30 ns | 1.3 ms | 1.3 ms | 1.9 ms | 1.1 ms |
|  | 100,000 | 30 ns | 140 ns | 20 ns | 1.9 ms | 1.9 ms | 3.9 ms | 1.1 ms |

A change to a large `LinkedHashMap` is the outlier: the time goes on the save. The large `BitSet`'s
unshared read shows what every `BitSet` on a node pays once one is shared.
[The journal](../decisions/collections.md) has a run with 3 million entries.

## Coordination

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=CoordinationTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

That starts three servers and three nodes, and prints these tables. They are from one run on JDK 17, on 20 cores of
an AMD EPYC machine that had other work, at commit `61f5d626` or earlier. A time is a median, and one that writes includes the save. A rate is over
1.5 s on one object, and the counts are checked afterwards.

| | One thread | Calls a second, from 3 nodes of 8 threads |
|---|---|---|
| `synchronized`, one write | 520 µs | 6,457 |
| `ReentrantLock`, one write | 560 µs | 5,629 |
| Write lock, one write | 580 µs | 3,739 |
| Named lock, one write | 680 µs | 5,511 |
| `ReentrantLock`, no write | 170 ns | 29,452 |
| Read lock | 230 ns | 3,908,530 |
| `notifyAll`, nobody waiting | 220 ns | 37,347 |
| Volatile read | 64 ns | 7,369,172 |
| Volatile write | 410 µs | 8,828 |
| `AtomicLong.get` | 230 ns | 7,289,028 |
| `incrementAndGet` | 560 µs | 8,355 |
| `updateAndGet` | 520 µs | 4,668 |
| A loop of `get` and `compareAndSet` | 420 µs | 648 |
| `LongAdder.increment` | 510 µs | 30,826 |
| `ConcurrentHashMap.merge`, one key | 510 µs | 6,896 |
| `countDown` | 530 µs | 5,669 |
| `acquire` and `release`, 4 permits | 1.2 ms | 1,154 |
| `put` and `take` | 1.5 ms | 1,449 |
| `poll` of an empty queue | 130 ns | 4,761,907 |

| There and back between two nodes | |
|---|---|
| `wait` and `notifyAll` | 1.3 ms |
| `await` and `signalAll` | 1.4 ms |
| Two queues | 3.8 ms |

[atomics.md](../decisions/atomics.md) has the cost to unshared atomics.

## The executor

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=ExecutorTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

That offers fixed rates from two nodes, first to an empty executor and then beside many waiting tasks. `-Dwaiting`, `-Drates`, `-Dnodes` and `-Dstripes` change the sizes.
`HazelcastTimings`, in `benchmarks/peers`, does the same to Hazelcast 5.7.

These are single runs of 8 s on JDK 17, with one stripe. Servers and nodes together had 4 cores of an AMD EPYC machine that was shared and overloaded, so the high rates show where those cores ran out.
Each of OneHeap's tasks writes, and is forced to disk twice. Hazelcast's write nothing, and have one backup in memory.

| Waiting | Delay | Offered a second | OneHeap: scheduled | Call, median | Late, p99 | Hazelcast: scheduled | Call, median | Late, p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 0 s | 2,000 | 1,989 | 16 ms | 111 ms | 1,999 | 1.5 ms | 10 ms |
| 0 | 5 s | 2,000 | 1,927 | 4.6 ms | 239 ms | 2,000 | 0.7 ms | 2 ms |
| 0 | 0 s | 15,000 | 4,259 | 12 ms | 65 ms | 12,350 | 4.4 ms | 412 ms |
| 0 | 5 s | 15,000 | 5,930 | 7.4 ms | 2.7 s | 14,945 | 2.7 ms | 134 ms |
| 3 million | 0 s | 2,000 | 1,995 | 4.1 ms | 38 ms | 1,999 | 1.2 ms | 11 ms |
| 3 million | 5 s | 2,000 | 1,993 | 2.3 ms | 67 ms | 1,998 | 0.7 ms | 56 ms |
| 3 million | 0 s | 15,000 | 4,159 | 13 ms | 63 ms | 8,397 | 6.6 ms | 691 ms |
| 3 million | 5 s | 15,000 | 8,172 | 5.8 ms | 3.8 s | 7,432 | 7.0 ms | 368 ms |

Scheduling the 3 million took 69 s, 250 to a body, and Hazelcast 247 s, one to a call. Beside them, a new node's first task took 1 s.
Four stripes on the same 4 cores gave only 200 to 1,000 a second. No run has had the cores to show 15,000.

## Caches

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=CacheTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

These are medians from one run on JDK 17, with one stripe and one calling thread. Servers and nodes together had 4 cores of an AMD EPYC machine that was shared and overloaded.
`HazelcastTimings`, in `benchmarks/peers`, gave the rows for Hazelcast 5.7. Its writes have one backup in memory, and the hits of its near cache can be stale.

| | Entries | Put | First get elsewhere | Hit | `size` | Evicting a tenth |
|---|---|---|---|---|---|---|
| OneHeap | 1,000 | 3.8 ms | 690 µs | 310 ns | 16 ms | 0.85 s |
| | 500,000 | 1.6 ms | 190 µs | 290 ns | 6.3 s | 6.2 s |
| Hazelcast | 1,000 | 0.9 ms | 220 µs | 230 ns | 2.6 ms | |
| | 500,000 | 0.5 ms | 180 µs | 240 ns | 1.1 ms | |

## Watches

```sh
mvn verify -Dquick -pl verification/system-tests -am -Dtest=none -Dit.test=WatchTimings \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

These are medians from one run on JDK 17, with one stripe. Three servers and five nodes together had 3 cores of an AMD EPYC machine that was shared and overloaded.

| What | Result |
|---|---|
| 16 threads on two nodes change one train | 6,100 a second unwatched, and 5,200 with three watching nodes |
| From the start of a write to its read in another node's call | 3.3 ms, and 9.5 ms at p99. The write alone takes 3.1 ms |
| Beginning 10,000 watches of cached trains, each with one array | 0.8 s, and 1.2 KB each on the node |
| One batch changes all 10,000 | The last call comes after 1.7 s, of which the write takes 0.3 s |

## The agent

```
mvn verify -Dquick -pl verification/compatibility-tests -am -Dtest=none -Dit.test=AgentCost \
    -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
```

This starts each program in a new JVM, in turn with the agent and without. `-Druns`, `-Dseconds` and
`-Dprograms` shorten it, and `-Dbaseline.jar` adds another agent. The figures are medians on JDK 17,
on a 32-core AMD EPYC, with the range of three batches or runs. They are from commit `61f5d626` or earlier. The present agent weaves more
of each library, and hooks the application's unshared locks, volatile fields, atomics and concurrent collections, so expect it to cost more.

| Program | No agent | Nothing shared yet | Others of the same kinds shared |
|---|---|---|---|
| Spring Boot starts, serves a request and ends, with the cache (9 runs) | 3.7 s | +10% (8 to 21) | |
| The same with no cache, as on a first start | 3.7 s | +32% (24 to 34) | |
| `json`: Gson round trips (3 runs of 4 s) | 26.7 ms | +7% (6 to 9) | +27% (27 to 37) |
| `report`: builds, prices and sorts orders | 6.2 ms | +12% | +27% |
| `bits`: a million reads of a `BitSet` | 0.6 ms | None | 1.5 ms |

The last two rows are each run's fifth percentile, on two cores of a busy machine, so they are rough.
On the quiet machine, `report` varied from +23% to +105% between runs.

Apart from the start, the programs use only unshared objects.

Hashing the named packages' enums by name added 3 to 5 ns to any enum's `hashCode`.
