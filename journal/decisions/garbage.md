# Collecting garbage

Sessions come and go, so without collection the store only grows. The hard parts are what nodes
still hold, and a failover in the middle. [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/garbage/package-info.java) has the result.

## What a node holds

A thread may keep an old version, and resolve a reference in it much later.

| Option | Why not, or why |
|---|---|
| A weakly tracked token for the ids of each decode | One unresolved slot pins every id of that decode, in a list that is edited for days. References also move from tokens to handles during a report. Not built |
| Make every reference a handle when it is decoded | Chosen. The table of handles is then the whole report, and reading a reference takes no mutex. A handle costs memory before its first use, which the cache was counting already |

Ageing out every idle copy was the first plan. It would evict live data that the cache exists to
keep. The active instead marks from the roots first, and tells each node which of its ids were not
reached. The simulator found a hole in that, in 6 of the first 600 seeds. The cause appeared to be
a refused new object whose image led to garbage through another unsaved one. Once ids that the
stripe does not have were called unreachable too, no seed failed that way again.

## Condemning in one step

A saved list of condemned ids would have to be copied into each snapshot at once. A bit in each
cell goes through the snapshot's own machinery. Doubts from an abandoned cycle need no undoing: the
next cycle logs only where the bits differ from its marks. The header grew from 28 to 32 bytes.

The barrier on overwritten references reads only the slots that a batch drops, which the rewrite
knows already. Reading the whole old body would have cost one pause per large object and cycle.

## What went wrong

- Wait sets are buckets that name no map, and would have been collected. Such buckets are now roots.
- A removed map of 20,000 entries left 245 objects for over two minutes. What remained was too small
  to be worth a run of the JVM's collector, and an array's handle needs two. A worthwhile run now has
  two follow-ups, and the same test passes.
- One seed in 20,000 never found the active's queue of log barriers empty, because every cycle
  waited for the log. A cycle that finds no garbage now writes nothing.
- A `COLLECTED` refusal fails other threads' dependent batches, as any refusal does. The simulator
  had allowed that only with a full store, and now also allows it on a node that had such a refusal.

## Numbers

One store of 40,000,002 objects in 3,234 MiB, as a map of 4 million entries. These are the thread's
CPU times for the store's calls alone, on a 32-core machine with a load of about 50.

| Phase | Total | Median tick (ms) | p99 | Longest |
|---|---|---|---|---|
| Mark | 55.1 s | 1.35 | 2.02 | 9.52 |
| Doubt, 4,096 a tick | 25.2 s | 2.39 | 5.04 | 13.97 |
| Free, 4,096 a tick | 61.0 s | 6.29 | 11.18 | 56.80 |
| Doubt, 1,366 a tick | 26.1 s | 0.79 | 1.63 | 24.91 |
| Free, 1,366 a tick | 62.7 s | 2.22 | 3.36 | 14.18 |

Freeing took longer than a tick, so the smaller size was chosen. Ticks have since given way to
[slices](#what-a-cycle-costs-requests).

`ChurnIT` with 240 rounds and a capacity of 24 MiB. Sizes are in MiB, and heaps are live Java heaps.

| Seconds | Sessions made | Store | Active's disk | Active's heap | Larger node heap |
|---|---|---|---|---|---|
| 19 | 20,000 | 19 | 40 | 12 | 11 |
| 49 | 60,000 | 20 | 99 | 14 | 23 |
| 93 | 120,000 | 13 | 117 | 15 | 10 |
| 141 | 180,000 | 22 | 117 | 15 | 21 |
| 191 | 240,000 | 15 | 115 | 15 | 12 |

The `day` benchmark with default settings, two G1 nodes and 4,000 lasting sessions made and removed
119,000 more of 10 KB in ten minutes. The store stayed between 70 and 112 MiB, and the disk between 190
and 252. From the second minute on, each server's resident size stayed at 1.5 GB, nearly all of it the
JVM's young generation, and each node's at 0.66 GB. No JVM had a full pause.

After the last fix, 18,000 simulator seeds passed, about half of them with a garden. Five cut
safeguards were each caught. Two took 16 s and 32 s to catch, so the build leaves them out: the
refusal, and the barrier on overwritten references. Tests in `server` and `store` cover those.

## Asking the JVM to collect

The first version called `System.gc()` on any node, at least hourly. On G1 that is a full pause, so
a node with a large heap could have lost its lease to housekeeping under default settings. A JVM
that uses more than 512 MiB now does so only when the store is nearly full. The threshold is a
cautious guess, not a measurement.

A nearly full store still cost a full pause. G1's periodic cycles can be turned on at run time, and
are concurrent. One cycle was expected to do. It takes about 16, because marking treats a weak
reference as strong until the reference itself is old, and an evicted handle's is new.

| Live objects, on 4 cores | `System.gc()` | Periodic cycles |
|---|---|---|
| 0.5 million | One pause of 94 ms | 19 young pauses, 131 ms in all, over 1.2 s |
| 20 million | One pause of 196 ms | 17 young pauses, 20 ms in all, over 10.9 s |

The machine was busy, and JDK 17 does not count the remark pauses. The cycles cost more CPU, but no
pause grows with the heap, so none threatens the lease.

## An expired node needs time to come back

We assumed that an expired node's references could be dropped at once, since a later use throws.
A checker that froze nodes for 4 to 7 s showed why that is a loss: a consumer's `take()` was saved
and returned normally, and its first read of the item threw. Nobody could retry. It happened 7 times
in 26 faults. Now no cycle ends for 30 s after an expiry, unless that node had reported in it.

The simulator's drain check then failed at once: a cycle that waits that long kept the reports of
nodes that had left. It now forgets them.

At first a new active could not know when the last expiry was, so it waited a whole grace, and
failovers less than 30 s apart stopped collection for good. The rest of the grace is now a record,
written once a second while it runs. Mirrors could have counted on their own clocks instead, but a
restarted server would still know nothing. Collection still waits for as long as expiries *and*
failovers both keep coming less than 30 s apart: no cycle is safe then.

A test that keeps one thing of each kind past the grace, and uses each in every way, found one fault.
The answer "collected" wiped the handle's type, so a second read of a volatile field threw a
`NullPointerException` that named no cause.

The simulator now draws a grace of 0, 1 or 4 s, and requires that a node which is back within it has
lost nothing. With the grace cut out, it took 20 s to find a loss, so the build leaves that test out.

## What a cycle costs requests

Collection was suspected of 12% of `booking`. Timing the collector on the core thread, with cycles
forced to run back to back on 1.1 GB, showed two costs. Marking took 15% of the thread, in bursts of
1 ms. Reports had no pace at all: eight nodes took 0.6 to 0.9 s of it in one stretch.

| Change | Why |
|---|---|
| Slices of 512 steps, one between passes | No request waits a millisecond for the collector |
| One slice a tick while busy, and more as the store grows | A cycle that nothing presses may as well take minutes |
| A report's pieces wait for slices | The node sends the next only after the answer, so that paces both sides |
| A node walks its table piece by piece | It had copied every id under its mutex |
| Cells are loaded in groups before they are used | The cache misses overlap |
| Cycles are rarer when no reference was dropped | Most batches change only values |

Sending nodes the unmarked ids, instead of asking for all that they hold, would cost less with hundreds
of nodes. It changes the races around the verdict, and was not built.

`booking` with 8 nodes, one run each, on a machine that other work shared. Its noise is larger than
the difference between the last two columns.

| | Old, always on | Off | New, always on |
|---|---|---|---|
| Closed loop, requests a second | 89,000 | 102,000 | 107,000 |
| Closed loop, p99 (ms) | 20.2 | 11.8 | 10.5 |
| 30,000 a second, p99 (ms) | 705 | 12.5 | 8.7 |
| 50,000 a second on a tmpfs, p99 (ms) | 614 | 62.7 | 11.2 |

One run of `day` at 50,000 a second, with cycles back to back and the machine's load near 50, had a p99
of 176 ms. It has no run without collection beside it, so it says nothing yet about the cause.

The store of 40 million objects again, in thread CPU time. The id table was replaced meanwhile, which
accounts for some of the gain. The old one rehashed as it shrank, which may have been the long ticks.

| Phase | Total | Median slice (ms) | p99 | Longest |
|---|---|---|---|---|
| Mark | 15.5 s | 0.045 | 0.097 | 2.71 |
| Doubt | 6.1 s | 0.021 | 0.063 | 1.68 |
| Free | 11.6 s | 0.036 | 0.187 | 1.35 |
