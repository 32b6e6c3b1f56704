# The active's thread, a third time

With real nodes, `booking` cost the active's one thread 6.8 µs a request, and filled it. The aims were 3.5 µs, a save of 1.5 ms at 200,000 requests a second, and no stall over 5 ms.
**The thread's work fell by about a third, so the first aim was missed.** [server-hot-path.md](server-hot-path.md) has the round before.

## Method

A throw-away driver played booking's messages from one thread: 8 connections and 100,000 sessions, with guesses, loans, exposed blocks, evictions and speculations.
Two builds ran side by side as lone servers, on two cores each. The machine was loaded throughout, and one build varied from 7.4 to 9.9 µs between runs, so only figures in one row compare.
Shares are of the active's thread, in its profile.

| Side by side, three phases of 7 s | The older build, µs | The newer |
|---|---|---|
| The start, and the first four changes below | 8.9, 9.7, 9.9 | 7.6, 7.4, 8.0 |
| Those, and 72d3d5d5, which was writing a snapshot | 9.9, 9.4, 9.6 | 9.8, 9.7, 9.7 |
| The start, and 65700b34, with no core for an awake writer | 10.9, 9.4, 9.7 | 7.1, 7.0, 5.1 |

At the end, three servers on five cores served 130,000 and 134,000 requests a second. At 100,000 a change's median was 2.1 ms, and its p99 55.
The last twelve pauses took 2.1 to 3.7 ms on the active, and 1.3 to 5.8 on its mirrors.
With real nodes at full size, 72d3d5d5 showed no clear gain: 100, 122 and 145 thousand a second, against 128, 132 and 109.

## Roofline

A microbenchmark read random places in 1 GB of huge pages, on the same machine.

| Read | µs |
|---|---|
| One cache line | 0.46 |
| 4, 12 and 32 lines, in a tight loop | 0.59, 1.15, 1.91 |
| 12 cells of 900 bytes: each header, then a load from each line, then the copies | 4.4 |
| Each header, then the copies | 2.9 |
| The same bytes, side by side | 1.9 |

A visit takes about ten dependent rounds of misses, one of them those cells: 7 µs. A batch's misses overlap with those of others, and take 0.5 µs. With a seat step and the system calls, that is about 2 µs a request.

## Each change

| Change | Its own gain |
|---|---|
| One flat table, `IdTable`, for objects, followers, holders and each node's grants. A message about a lock loads all its entries at once. Slabs share their buffers | Not timed apart |
| Speculations are foreseen like batches, and a history of patches is not relinked at each change | Applying a speculation, without its loading, 12 µs to 8.5 |
| Exposed blocks lie in flat rows, and buckets' locks have places of their own | The active's pauses, 10 to 21 ms, fell to 3 to 8 |
| Numbers are written by the word, and a reader need not be allocated | Not timed apart |
| Loads get a loop of their own, a copy stands in for a load from each line, and recent addresses are remembered | Loading a batch's cells, 8.1% to 5.9% in one profile and 8.1% of a smaller total in another. A visit's share did not move |
| A history marks two recent versions | Finding a patch, 1.7% to 0.6% |
| A block gathers records while the last is unsaved. At 20,000 a second there had been three blocks for each force | In a first version, at 70,000 a second: 14.5 to 19.0 µs for the active's process, against 16.1 to 21.1. The effect on a save was lost in the noise |
| A writer stays awake while the core has a backlog | 117 and 109 thousand a second, against 105 and 107 in the turns between, for 2 to 4 µs more in the process |
| A young generation of 256 MB, not 2 GB | While each change made an object, pauses of 30 to 300 ms fell to 4 to 35. The runs were apart |
| Shards fill at different rates, and a split keeps the old array | Not timed |
| Marking passes over objects that are known to hold no reference | Not timed. Marking was 13% of the thread while each change made an object |

## Where a save's time goes

Three servers on five cores, at 70,000 requests a second, which was two thirds of their capacity. These are medians of one phase, before blocks gathered.

| From the end of a block to | ms |
|---|---|
| The active knows that it is forced. The force itself takes 0.27, and noticing it 0.08 | 0.67 |
| A mirror's answer | 0.79 |
| It is applied | 1.04 |
| All of a change, as the driver saw it | 1.85 |

So a save mostly waits for the force before its own. On a full thread it takes 0.7 ms to notice a force, and a block is applied after 3.8.

## On a quiet machine

The driver against three servers on eight cores, in three alternating runs. The second row has all the changes above.

| Commit | Closed loop, thousands | The thread's µs | A change at 150,000: median, ms | Its p99 | p99 at 200,000 |
|---|---|---|---|---|---|
| 3fb9832d | 184 / 201 / 199 | 5.3 / 4.9 / 5.0 | 2.4 / 2.6 / 1.8 | 54 / 60 / 7.3 | fell behind |
| 65700b34 | 216 / 250 / 239 | 4.5 / 3.9 / 4.0 | 1.9 / 1.7 / 1.4 | 5.0 / 6.3 / 3.8 | 44 / 7.5 / 10 |

## What lost

- **Queueing the log's next write behind the one under way**, so that the disk need not wait for the core. It made up to twice the forces, and no save was measurably quicker. It is commit 68b98329, which 53aeb277 removes.
- **Swapping a frame's array for a single spare.** When the writer lagged, frames kept growing anew, which took 4.3% where the copy had taken 2.3%. That is in 72d3d5d5. With three spares it takes 1.9%.
- **The guess that allocation was the cost.** A young generation of 4 MB, with the serial collector, saved only about a tenth. More inlining with a longer prefetch for new objects showed nothing.
- **Threads that read and decode** were not built. On a full thread, all of the reading is 6%, and checking and logging 7%.

## What is left

The profile is flat, and about two fifths of it waits for memory. A visit's 13 cells take 16%, its locks 15%, applying batches 26%, speculations 16%, and sockets 14%.
Drops are 1%, so one message for a whole visit would gain the server little.

With 200 connections at 20,000 requests a second, a request takes 27 µs, of which reading is 28% and sending 13%. There, threads that read would pay.
