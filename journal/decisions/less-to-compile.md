# Less for a node to compile

## The problem

A `booking` request cost a node 62 to 84 µs, for a budget of 40, and the p99 at 100,000 a second was over 30 ms. The nodes also [seemed to compile more](../measurements/early-hand-offs-and-known-grants.md) than before.
**The optimising compiler now works about a sixth less. A warm request costs the same, and the node's targets stay missed.**

Its one thread shares the cores with 64 callers, and so gets little time: with a tenth of a node's processor, it was busy for half of the time or more.
On one core for each node, `day` was still compiling for 66% of a phase that followed 40 s of warm-up.

## Method

Two or three nodes of 64 threads ran on two or three cores of a busy machine, on JDK 17. To compare jars, the nodes of **one cluster** ran different ones, on the same cores and at the same offered rate.
The servers shared one core, so these runs say nothing about latency. Processor times are the kernel's, for each thread.

## The profile

One warm node in a closed loop, at 53 µs a request. The floor is [the skeleton's](rebuilding-the-request-path.md) 26 µs.

| Part | % of the samples | Waits for |
|---|---|---|
| Reading the session, and loading it ahead | 22 | Memory: [the floor](field-reads.md) is 5 µs |
| Sleeping and waking | 18 | The kernel: about one switch a request |
| The compilers | 11 | |
| Frames: copies 6, results 4, locks 3 | 13 | Memory |
| Writing 3, served calls 3, evicting 3, ticks 1 | 10 | |
| Look-ups, publishing and seat steps, without their sleeps | About 12 | |

- **No step has grown since 034860e4.** In a profile of each, the largest gain of any frame that both have was about 2 points.
- In an open loop on shared cores a request took 98 µs. Compiled Java was 60% of that, as it is in the closed loop. So the same code runs about 1.7 times as long there. We infer colder caches: the machine has no counters.
- A request allocates about 10 KB. Over half of it is a visitor's: the frame, its copies, and the strings that the program reads.

## What each change gained

The compiler's log showed what it inlined. `SlotSource.get` called `bits`, whose other branch calls `get` again, and that loop was the largest part. ASM and the weaver took a sixth of its time, mostly while the node started.

| Each row is one cluster | The compiler's processor time, s | A warm request, µs |
|---|---|---|
| Before; that loop cut, and slow paths out of line (767a82c6a) | 21.7; 17.3 | 97.9; 97.2 |
| The same, with the two nodes swapped | 21.2; 21.0 | 98.1; 98.4 |
| Those paths; also the weaver, ASM and Netty (906663a30) | 20.5; 18.8 | 96.5; 96.6 |
| Before; both, on two nodes | 22.1; 18.1 and 18.0 | 84.4; 86.3 and 85.9 |

The last two rows also have the losing change below. Two marks that a first read would pay for were dropped after these runs, and four in `Slots` after those at full size.
Weaving Spring's web classes on two cores took 6.9, 6.4 and 6.8 s without the second change, and 5.7, 6.4 and 6.2 with it. One run of `CallTimings` on each side differed by up to a fifth, in both directions.

## At full size

32ca0dc62 and 94a6a72e7 took turns, in that order, on 32 quiet EPYC cores. The command was `./oneheap bench booking --threads 64 --rate 100000,0 --seconds 7 --warm-up 25 --server-cpus 0-7 --node-cpus 8-19`,
with G1's log on. Every audit passed. The host withheld 3.9 s in the first run, and under 0.4 s in the others. The nodes were still compiling, so these are not warm figures.

| | Before | After |
|---|---|---|
| A node's optimising compiler, s in all | 25.5 / 21.1 / 21.2 | 18.4 / 18.8 / 16.8 |
| At 100,000 a second: p99, ms | 89 / 36 / 33 | 22 / **98** / 17 |
| There: node CPU, µs | 112 / 108 / 105 | 105 / 108 / 102 |
| Closed loop, thousands a second | 136 / 163 / 155 | 168 / 162 / 181 |
| There: node CPU, µs | 81 / 67 / 68 | 63 / 66 / 59 |
| There: median pause, ms | 34 / 26 / 28 | 21 / 27 / 20 |

Only the compiler's time and the closed loop's CPU have ranges that do not overlap. The servers' code was the same, yet their CPU for a request also varied, from 22 to 32 µs. So some of the gain may be the machine's.

## The pauses

The card table was read from outside a node, and each dirty card matched with its objects. This is one sample of 5,600 cards, early in a phase, with a cache that was too small for the node's own sessions.

| Store | Cards |
|---|---|
| The first array of one of a lock's four logs of exposures | 1,050 |
| An old handle that comes back after an eviction | 870 |
| The table of handles | 790 |
| The main queue, as it turns | 790 |
| A copy's first change in place | 720 |
| The table of quiet locks | 350 |

A third of these happen once for each object, so a node's first minutes have its longest pauses: 30,000 cards, against 13,000 later.

| Option | Verdict |
|---|---|
| A handle that comes back leaves its weak reference in the table (5b2a3eb41) | Removed. 15,000 to 33,000 cards a pause, against 21,000 to 28,000. The handle's own card is dirtied by its copy anyway |
| One array for all of a lock's logs, at its first use | On paper a fifth fewer cards for a while, but 400 bytes more for each lock that never moves |
| Reading frames in place | On paper a ninth less allocation, and under 1% of the processor time |

## Wrong guesses

- That early hand-offs and known grants had added a step to the node. Neither shows in the profile.
- That smaller code would make a warm request cheaper.

## What is left

- A third of the compiled bytes are second compilations, mostly when loading gives way to requests.
- A visit that changes a session still waits twice. Its section has effects of its own, so it cannot run ahead of the lock.
