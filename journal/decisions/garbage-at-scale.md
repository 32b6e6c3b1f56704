# Garbage at the customer's size

**Problem.** In a run of 200 nodes on eight stripes of 4.3 GiB, no store levelled off. Each grew by 118 MiB a minute.
A cycle took 75 to 105 s, and 10 of 15 were lost to some stripe's change of active. Those that ended freed less than nodes' dead handles kept.
At seven-eighths all nodes started their collectors within 30 s, on up to 56 of their 200 cores. [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/garbage/package-info.java) has the result.

## The pace was the first cause

Marking 5 million objects takes about 2 s of a core, so those cycles were slow by choice. Four choices added up:

| Before | Now |
|---|---|
| A rest and a cycle could each use half of the room, though what a node has used outlasts two or three of both | An eighth each |
| A cycle that replaced a lost one began at the slowest speed, and might rest first | At once, and at the speed that the last had reached |
| A new active knew nothing of lost cycles | It knows the store's size when garbage was last freed, as every mirror does, and makes up the difference after 2 s |
| A node with over 512 MiB collected only at seven-eighths, at once, with up to 16 concurrent cycles | When nodes hold an eighth of the room, after a random wait, with one cycle if young collections have aged its references |

**Real processes:** two stripes of 300 MiB with about 183 live, and three G1 nodes with about 560 MB each that replace 180 sessions of 10 KB a second. One run of four minutes each, on four shared cores.

| | Stripe 0 after its first turn, MiB | Peak; seven-eighths is 262 | Cycles | Nodes' concurrent cycles | Nodes' CPU |
|---|---|---|---|---|---|
| Before | 209 to 265 | 265, twice | 10 | 25 | 94 s |
| After | 215 to 240 | 245 | 15 | 35 | 94 s, in a run 10 s longer |

So the store turns earlier, and nodes mark more often. Three nodes cannot show what the random wait gains. The four changes were not measured apart.

## Surviving a failover

| Option | Why not, or why |
|---|---|
| The other stripes keep their marks, and tell the new active again what they found | Chosen. Each stripe decides alone, and no message changes, so it needs no level |
| They keep the nodes' reports too | Unsafe. The dead active may have sent a node a reference, and seen it overwritten, without telling its owner |
| Mirrors mark too, or marks are logged | The only way to spare the new active its marking. Mirrors would need the other stripes' ids in the log. Not built |
| Each stripe frees by itself | A rejoined node could link half a graph: see [stripes-garbage.md](stripes-garbage.md) |

The rule is in [the manual](../../server/stripe/src/main/java/io/oneheap/stripe/garbage/package-info.java). **Wrong guess:** that kept marks would shorten the delay.
Stripes mark side by side, so the cycle still waits for the new active's whole marking. Kept marks save the others' processors, and the pace does the rest.

**Simulated time:** two stripes of 150 MiB, each with a million live objects in 99 MiB, and 1 MB of garbage a second. Nodes hold nothing. The actives are killed in turn for 90 s.

| Stripe 0's peak, MiB; seven-eighths is 131 | Before | After |
|---|---|---|
| No failover | 132 | 115 |
| One every 4 s, with the wait for old moments scaled down to 0.25 s | 140 | 111 |
| One every 4 s, with the real wait of 5 s | 140 | 132 |

No write was refused. Each attempt waits for old moments afresh, so failovers less than 5 s apart still hold collection up until room is short.

**A limit.** A mirror that has never freed anything has no size to compare with, so its first cycle keeps the usual pace.
On real processes, with 3 million objects a stripe and a switchover every 11 s from the start, such a heap freed nothing in 79 s.
A second such run, meant to compare both versions after a first verdict, was starved by other work and shows nothing.

With the list not told again, random seeds condemn a live object, and so does a scripted failover with no list: `GarbageSabotageTest` has both.

## The rate of marking

One store of 3,150 MiB: a map of sessions with 12 parts each, a tenth of them garbage. The thread's CPU time, on a busy machine.

Two runs of each in turn, of 4.2 million objects. Three warm markings in each give the ranges.

| ns | Before | After | Steps |
|---|---|---|---|
| An object, in an active's first marking | 700, 815 | 565, 678 | 3.85 |
| An object, later | 295 to 366 | 215 to 367 | 2.14 before, 1.76 after |
| A reported id | 180 to 256 | 170 to 290 | 1 |
| An object, in the sweep that doubts; that frees | 39 to 76; 133, 167 | 47 to 98; 117, 172 | 0.62 each |

The change reads up to 32 objects together, and looks each id up once, so that cache misses overlap. It saves 18% of the steps, which set the pace, and about 15% of the time, which is near the noise.
It was expected to halve the time of a report, and gained nothing there. The floor is two overlapped misses, or about 30 ns, so marking is nine times above it.
The first marking reads every body, since mirrors do not know which have no references.

**What 30 GB on one stripe needs,** by calculation and not by a run. It has 40 million objects, nodes report about as many ids, and the peak makes 16 MiB of garbage a second.

| | |
|---|---|
| A cycle | 160 million steps, and 30 s of a core. A new active's first has 245 million |
| At the top pace of 2.5 million steps a second | 66 s, in which 1 GiB of garbage comes. A first takes 100 s |
| Garbage that is kept, at three cycles back to back | 3 GiB, against the 15 that [sizing.md](../../docs/operating/sizing.md) leaves |
| At the planned pace | A cycle about every three minutes, on a sixth of a core |
