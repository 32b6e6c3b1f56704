# The active as a front and a back

## The problem

With enough nodes, one stripe served about 150,000 `booking` requests a second, and the active's one thread was 98% busy. A profile of 034860e4 found no
large item: less work in four places gained 8% together. A prototype split the thread in two, and served 196,000 to 208,000. In three it served 251,000 to 259,000.

That prototype skipped duties. It had no stripes, it emptied its queues for each creation, call and tick, and a race could send a copy ahead of its stream.

A profile of one lone server, under a program that plays `booking`'s messages, divided the thread like this:

| Work | Share |
|---|---|
| Sockets, decoding, checks, the log and the locks | 35% |
| Applying records, snapshots and marking | 33% |
| Copies, invalidations and frames | 30% |

## What was built

The first row is the *front*, and the other two are the *back*. [The Javadoc](../../server/stripe/src/main/java/io/oneheap/stripe/pipeline/package-info.java) describes them.
**The back runs exactly the steps that one thread would, in the same order.** So no promise about what a node sees needed a new argument.

Servers had 8 cores of an idle machine, and 12 nodes of 96 threads had 24. Each cell has three alternating runs of 8 s. Every audit passed.

| | One thread | Front and back |
|---|---|---|
| Closed loop, thousands a second | 151 / 150 / 137 | **173 / 185 / 182** |
| There: server CPU a request, µs | 26 / 23 / 25 | 28 / 28 / 28 |
| There: node CPU a request, µs | 75 / 74 / 77 | 87 / 90 / 87 |
| 140,000 offered: a change's median, ms | 32 / 13 / 98, falling behind | **3.5 / 3.2 / 4.1** |
| There: p99 of all requests, ms | 823 / 317 / 1,589 | 27 / 22 / 31 |
| 5,000 offered: a change's median, ms | 1.17 / 1.18 / 1.10 | 1.14 / 1.14 / 1.17 |

That is 21% more, where the prototype's two threads gained 40%. **The goal of 300,000 is missed.** The back's thread was 98% busy, counting its short waits, and the front 85%.
Nodes cost more, probably since they get more and smaller frames. The floor is the front's serial work, 1.7 to 2.1 µs. The back takes over 5.

These runs had an earlier form of the code, whose drains ended a little sooner. The parts below were not timed one by one.

A moving lock (`hot --in-place 100 --threads 1`) was timed only on a crowded machine, which shows nothing: 209, 198 and 191 hand-offs a second before, and 291, 173 and 178 after.

Two cheap things are left to time. A back that lags could send several of the front's passes as one frame. And it could load the objects of a whole parcel's grants at once:
the split lost the overlap between those cache misses and the lock table's.

## Options

| For | Option | Verdict |
|---|---|---|
| Keeping the halves apart | A list of the messages that may be queued, as in the prototype | Not chosen. Nothing shows when an entry goes wrong |
| | A guard that drains by itself | Not chosen. It would hide a path that also reads unguarded state |
| | **Rare work drains by default, and guards throw** | Chosen. A guard tests the mode, not the queue, so any run of a wrong path fails |
| When the back has a thread | Always | Not built. Each answer at a low rate would wait for a wake-up |
| | **From 35% of the time** | Chosen. The last row above shows no cost. The share was not tuned |
| A bucket's value, for a guess | Ask the back each time | The guess would come a round behind the bucket's grant |
| | The front reads the cell with no lock | A torn read could name an object that does not exist, and a node takes that as final |
| | **A table at the front, which the back keeps up** | Chosen. After a failover it fills as nodes guess |
| A part's locks | Wait for the back's verdict | Each part would cost a drain |
| | **Hold them from when it is saved, until its outcome or a note of refusal** | Chosen |
| Covers | **A table on each side** | Chosen. Both look up each object, and the same memory now holds half as many |
| Calls | At the back, with the answers | A grant must pass waiting calls on, so they need the lock table |
| | **At the front** | Chosen. Under load an answer goes to the front and back again |
| Room in the store | **A report from the back after each pass** | Chosen. The front drains only near the capacity |
| Long new objects | Measure each, after a drain | Built first. Loading `booking` drained 928 times in 5 s |
| | **Measure them only if a later batch is measured** | Chosen |
| Timers | Drain at each tick | The prototype lost 10% by it |
| | **Drain every 50 ms, and let the back mark and sweep between** | Chosen |

With the thread forced on, `booking`, `day` with TLS and `shop` drained 18 to 23 times a second once loaded, nearly all for timers. Four stripes drained about 37 times, the rest being their links.

## Why there is no third stage yet

The back reads objects for copies, so a store on its own thread shares them. Four ways were weighed, by the shares above. None was built.

| Way | The busiest stage, of today's 63% | Trouble |
|---|---|---|
| The store runs ahead, and the back checks each stamp after copying, as in the prototype | 33% | An object that changes in every block is always too new. Creations move cells and tables, so `day` and `shop` would stop it all the time |
| The store makes every copy | 43% | Only the back knows who follows what, and whether a patch will do |
| A third thread plans batches, and the back checks the stamp and writes | 50% | A small gain, but a wrong plan costs only time |
| **In step:** results follow the store record by record, and all answers are made at a pass's end, while the store waits | 37 to 43% | The most promising. No read races, and creations need nothing special |

The last needs results that read no cell: `PatchHistories`, pushes and `BucketValues` do today. It also needs `sendAhead` and calls to keep their order among answers that wait.

## Wrong guesses, and what found them

- **Emptying the front's table of covers skipped a recall's wait.** The old table kept a mark for an ended cover, so it was never empty then. Six scripted stories failed, but only one random seed in 2,400.
- **Links that the active dials to other stripes did not drain,** though a hello can end a cycle of marking. No guard or seed saw that, since the collector holds the marking directly.
  Comparing the simulator's trace with the unsplit server's did. It also found that an era's first change was announced late.
- With those mended, a failover under 1,000 shipping threads on three stripes gives the same 70,000 lines of trace as before the split. Getting there also showed that
  a quiet back should answer a question at once: `Pipeline.ask`.
- `OverloadTest` depends on its seed, with or without the split. Of ten other runs of two of its stories on the unsplit server, three failed.

## Checks

Each of these was seen to fail with its rule broken.

| Rule | Broken by | Test |
|---|---|---|
| A holder sees all earlier saves | Passing the lock on before the batch is queued | `LaggingBackTest` |
| No reader sees part of a batch | Telling the back a stamp ahead of its records | The same |
| What is sent is marked | Not keeping a followed copy | The same |
| A view ends with an empty queue | Dropping the queue | The same |
| Queued batches take room; a part holds up its locks; common work does not drain | Leaving each out | The same |
| The queue is bounded, and a drain shows all the back's work | No bound; no lock | `PipelineTest` |
| A working back is covered for, and a stuck one is not | Watching only the front | `BusyHeartbeatTest` |

No cell is read by two threads, and the queue rests on the JDK's lock and queue. So there is no new jcstress test.
