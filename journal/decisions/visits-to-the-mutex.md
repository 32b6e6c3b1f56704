# Visits to the node's mutex

## The problem

Waiting for the mutex took up to 23% of a node in `booking`, and [no way of waiting helped](compiling-and-survivors.md#what-is-left).
So one visit in 101 was recorded with its caller, on 4 nodes with 50,000 sessions.

| Visits for each `synchronized` block | Before | After |
|---|---|---|
| A read that the lock-free path could not serve | 5.1 | 0.7 |
| A look-up in a map, with its lock if the node lacks that | 0.9 | 0.7 |
| Taking the lock | 1 | 1 |
| The first write to an object | 0.8 | 1.0 |
| The release, and its result | 1.4 | 1.6 |
| The network thread | 0.6 | 0.5 |
| All, with the rare kinds | 9.9 | 5.7 |

Each column is 10 s of one node on a loaded machine, where the small differences are noise. The nodes were slow, so more
copies were still encoded than on an idle one.

Half of the visits only told the cache of a use. It closed a handle to hear of the next read, and a session has 13 handles.

## The change

A watched handle now stays open. Its first reader puts it in a queue, which the cache empties before it evicts. Nothing that a
thread may read depends on that queue. The later fields of an encoded copy also skip the checks that its first one made.

On an idle 32-core machine, with 8 nodes on 12 cores, 32 s of warm-up and 4 s at each rate, in two runs of each:

| | 66905b3a, before | After |
|---|---|---|
| Closed loop, requests/s | 124,000; 116,000 | 127,000; 134,000 |
| Its node CPU, µs | 81; 87 | 78; 73 |
| Node CPU at 75,000/s, µs | 145 to 147 | 138 to 144 |
| p99 at 75,000/s, ms | 28 to 62 | 21 to 68 |
| `spill`, hit rate in its first phase, three runs | 0.649 to 0.653 | 0.647 to 0.649 |

**That is about 5% less CPU, near the noise, and no better a tail.** `spill` kept its speed.

## What failed

The network thread finished each saved release, so that the woken thread needed no mutex. [That had been level in a closed loop](node-threads.md#waking-and-writing).
Switched on and off within three runs at 75,000/s, it was level in an open loop too: 143 µs with it and 144 without.

## What is left

A request at 75,000/s costs nearly twice what it does in a closed loop. Shares of a node's CPU at that rate, some of which overlap:

| | % |
|---|---|
| The network thread, of which 11 is handling messages | 35 |
| Parking and waking, with the benchmark's own 6 | 21 |
| Writing, reading and polling sockets, and waking the network thread | 11 |
| Reading the session, of which hashing strings is 1 | 12 |
| Waiting for the mutex | 10 |
| Taking the lock, the first write and publishing | 7, 4, 3 |
| Walking the stack for an inner lock that is idle here, and so is not offered | 1.4 |

Drafting or encoding outside the mutex was not built, since each could save only a few percent.
Of the bytes that a node allocated, about 30% were decoded fields, 10% frames, 10% copies of them and under 10% publishing.

## Wrong guess

That fewer visits would mean less waiting. With 40% fewer it fell from 11% to 10%. The visits that went were the shortest, and waiting
probably follows the time for which the mutex is held.

The variant in which the network thread finishes a release is commit `efaa7516`. It was level, and was removed.
