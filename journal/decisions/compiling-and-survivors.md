# The compiler, the survivors and the hot locks

## The problem

`booking` had become slower than release 54028c1. Young pauses were still about 50 ms, with 54 MB surviving each, and nodes
needed over a minute to warm up. The profile was flat, so the cause was not known.

## Method

Most runs were on 8-core virtual machines: 4 nodes on 5 cores, 50,000 sessions, JDK 17. One build's speed varied twofold between
machines and from minute to minute. So variants took turns inside one run, second by second, or ran on alternate nodes of one run.
Counts from G1's log and the compiler threads' CPU time were steadier than any latency. Differences under 5% are noise.

## What was found

| Cause | Evidence | Change |
|---|---|---|
| The optimising compiler inlined the core into every caller | 33 to 40 s of CPU a node, against 19 for the release. About 120 compilations had 30 KB each, many made three or four times | `InliningLimit` |
| Each read of a field had its own copy of the read | Reading a session ran through over 100 KB of code, once | The same |
| G1 moves a survivor 15 times | Of 63 MB, only 11 were new. The rest was the cache's filling and later admissions | `-XX:MaxTenuringThreshold=1`, in the docs and on every product's benchmark nodes |
| Groups of evicted handles stayed alive | 36,000 handles and 44,000 weak references survived, or 9,000 and 6,000 with shipping off | Below |
| Nearly every seat map was shipped | Workers and offers took a sixth of a node's CPU, for a tenth of the requests | Only the busiest locks are hot |
| Hot locks gathered on one node | It got 50 to 100% of the calls, as its neighbours were called slow in turn | `HolderLoads`, and few nodes count as slow |

### Inlining

| Option | Compiler's CPU, s | |
|---|---|---|
| None | 31 to 51 | |
| **Pad the core's methods of over 35 bytes** | **15 to 25** | On alternate nodes of the same four runs. CPU for a warm request was level or lower |
| **And the read of a field** | 12 to 26 | 27% fewer samples in reading the session, in all of 8 runs, and about 6% less CPU |
| Also Netty, strands and monitors | 5 to 10% less | No gain for a request |
| Pad every method | 14, against 17 | Up to a fifth more CPU for a request |
| `-XX:FreqInlineSize=35` | 7 | It would change the application's code too, and an agent cannot set it |
| `dontinline` commands | 16 | An agent would need a directive for all methods, which hides the user's own commands |
| No uncommon traps | 42 | |

The price is a call for each read. In `CallTimings` a field in a call took 5.3 and 7.9 ns, against 4.6 and 5.9, and a synchronized
getter 390 and 450 ns against 380 and 320, on a loaded machine.

### Survivors

Each idle executor kept its last run's edits, and through them a session's handles and their whole groups. Copies that came for a
shipped section earned places in the holder's cache, and kept the groups of their parts alive too. Both are fixed. Groups now have 32
members, a lasting handle reuses its weak reference, and the set of locks has no nodes of its own.

These were measured together. Surviving handles fell to 7,000 and weak references to 3,400, and scanned cards from 28,000 to 21,000.
The benchmark's own histograms were 5 of the last 13 MB, and are now reused. Keeping the groups' references side by side, in
commit fb60f6f2, saved no cards and was taken out.

### Which locks to ship

With the bar switched every 3 s in a closed loop, in three runs:

| Offers a second that make a lock hot | Node CPU for a request, µs |
|---|---|
| 2 | 72, 68, 85 |
| 20 | 59, 64, 68 |
| 100 | 59, 69, 67 |
| Never | 56, 71, 68 |

The first row came first in each phase, which overstates it. Shipping still saves a round trip, and a quiet stripe can afford it. So the 16
busiest locks may be hot at any rate, and the others from 100 offers a second. With spreading, the busiest of four holders got about 30 to 40% of the calls.
A section that runs in place under an outer lock walked the stack each time, for 1.6% of the CPU. An offered one now does that once.

## Results

A 32-core machine, with the settings of [the figures](../measurements/earlier-benchmarks.md), 50 s of warm-up and 8 s at each rate. The runs were in
the order before, after, Hazelcast, after. The machine was about half as fast as [an idle one](../measurements/cost-of-right-answers.md#the-open-loop). "After" and Hazelcast had the tenuring option.

| | fd0291e2, before | bd8cc018, after | Hazelcast |
|---|---|---|---|
| p99 at 50,000/s, ms | 30 | 19; 13 | 3.1 |
| At 75,000/s | 191 | 28; 44 | 4.9 |
| At 100,000/s | 391 | 90; 128 | 22 |
| Closed loop, requests/s | 105,000 | 121,000; 109,000 | 183,000 |
| Its node CPU, µs | 98 | 82; 91 | 53 |
| Median pause, ms | 53 to 85 | 26 to 40 | 79 to 114 |
| Surviving each, MB | 54 to 68 | 11 to 16 | 109 to 138 |
| Served during the warm-up, requests/s | 55,000 | 77,000; 78,000 | 186,000 |

**The goal is missed, and Hazelcast is ahead.** On the small machines `roaming` rose from 12,000 and 14,000 to 17,000 and 18,000 requests a second.
`hot` and `spill` stayed within their noise, and `spill` kept its hit rate.

## Against the release

Release 54028c1 and b33b1b60 took turns on one machine, in the runs of [the figures](../measurements/earlier-benchmarks.md#booking-at-a-steady-load).
The release ran with `--plain --node-option=-XX:MaxTenuringThreshold=1`, so the nodes of both had the same options. Every audit passed.

| Offered | | 54028c1 | b33b1b60 |
|---|---|---|---|
| 50,000/s | p50, ms | 1.7; 2.0; 1.4 | 2.3; 2.4; 2.1 |
| | p99, ms | 54.8; 17.5; 5.9 | 17.0; 16.5; 12.5 |
| | Node CPU, µs | 135; 153; 119 | 174; 173; 175 |
| | Server CPU, µs | 60; 60; 59 | 59; 59; 59 |
| 75,000/s | p50, ms | 2.1; 2.6; 1.8 | 3.5; 3.2; 3.5 |
| | p99, ms | 63; 104; 54 | 47; 36; 41 |
| | Node CPU, µs | 122; 130; 112 | 146; 139; 141 |
| 100,000/s | Served | 99,696; 99,893; 99,874 | 99,496; 99,478; 99,747 |
| | p50, ms | 2.4; 3.4; 2.3 | 8.8; 7.8; 4.8 |
| | p99, ms | 126; 144; 107 | 261; 189; 65 |
| | Node CPU, µs | 104; 109; 97 | 111; 108; 113 |
| Closed loop | Served | 153,068; 131,881; 158,607 | 98,649; 143,063; 121,477 |
| | p99, ms | 39; 42; 37 | 25; 22; 19 |
| | Node CPU, µs | 59; 67; 57 | 95; 73; 77 |

**Part of the loss remains.** By medians the closed loop serves 21% fewer, though the second pair went the other way, and a request costs the nodes
about 30% more there and at 50,000/s. The p50 is higher in every run. The p99 is lower in every run at 75,000/s and in the closed loop, and
the ranges overlap at the other rates. 100,000/s is held again, which 35cacc6e could not do.

The processors waited for their host for 1, 7 and 0.5 s in the release's runs. They waited 87, 2 and 2 s in those of b33b1b60, which were two or three
times as long and included Hazelcast's and those of 2 stripes. The third run of 2 stripes was left out for time.

## What is left

Pauses no longer set the tail alone: at 75,000/s every second had a p99 over 20 ms, with or without one. The nodes' cores were 90% busy.
On a slow machine, parking and waking take 20 to 28% of a node, yielding for the mutex 15 to 23%, and reading the session 10 to 13%.
A tenth of the visits to the mutex find it taken, probably by a thread that a newly woken one has displaced.

| Tried against that | Result |
|---|---|
| 20 or 2,000 spins, or 100 yields and none | Level |
| Napping with no yields | A third fewer requests |
| Parking after 0, 1 or 3 yields, and waking one or all | Level in an open loop, and up to a fifth slower in a closed one |
| Callers write for themselves; batches gather from 2 or never; no help with waking | Level |
| `SCHED_BATCH` for callers, or a higher priority for the network thread | 4% less CPU, and nothing |

So the mutex needs fewer visits, not better waiting. Taking a cached lock, the first write and a release that wrote nothing are over half of the callers'
visits, and might do without it.

## Wrong guesses

- That the check on lost updates kept the 54 MB. It keeps a few hundred entries, and thousands only under overload.
- That a flat profile has no single cause. The compiler's work, and the size of its code, show under no method of their own.
