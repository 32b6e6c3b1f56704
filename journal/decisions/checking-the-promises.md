# Checking a record of calls against each promise

**The problem.** The tests and the chaos command were written with the code, and share its blind spots. [verification/promises](../../verification/promises/README.md) takes its list from the
requirements and the manual, records what clients send and get back under faults, and judges that record. A whole deck of faults takes half an hour or more, so CI only lints it.

## Runs

A run asks for three cores. Those marked "starved" got 0.6 to 2, measured every 5 s. In no run was a saved change lost or doubled, and no lock had two holders.

| Commit | Stripes | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 7ef8007c | 4, with JDK 25, starved, before the new checks | 1046272672 | 7, stopped by hand at 50 s a fault | 83,516 | `moment` 3, `moment-existed` 4, `quiet` 1; `recovering` by the stop |
| 7ef8007c | 2, starved, a trial of the new checks | 1 | 6, stopped by hand | 47,171 | `moment` 2, `moment-existed` 3, `failover` 3; `recovering` and `fair` 2 by the stop |
| d1748479 | 4, `PACE=1000` | 862911531 | None. Stopped as it started, to make three kinds of request keep their pace | | Not judged |
| d1748479 | 1, starved for its first minutes | 538197318 | All 47 | 526,487 | `quiet` 1. Before the judge was corrected, also `truthful` 1 and `additions` 1 |
| d1748479 | 4, with JDK 25, `PACE=1000`, starved for its first minutes | 862911531 | All 55 | 316,275 | `polled` 1, `final-fields` 11, `truthful` 2, `quiet` 2, `recovering` 1. Before the judge knew of seals, also `moment` 10 and `moment-existed` 11 |
| 800b2c1d | 4 | 983790984 | 27, in 780 s | 344,469 | `final-fields` 6 |
| 4202c473 | 4, with JDK 25, on five cores | 363747410 | All 55, and 20 of them again, in 1,380 s | 925,255 | `moment` 395, `moment-existed` 551, `final-fields` 2 |
| 4202c473 | 1 | 829822937 | All 47 | 533,411 | `moment` 439, `moment-existed` 575, `truthful` 2 |
| 4202c473 | 1, a control with no tasks | 829822937 | None, for 60 s | 57,169 | `moment` 53, `moment-existed` 71, in 166 renderings |
| 4202c473 | 1, a control with no tasks and no hot sections | 829822937 | None, for 45 s | 45,066 | None, in 120 renderings |

`PACE=1000` makes most pauses ten times as long. It was chosen so that a whole deck would end on starved cores, and does not replace a run at the usual pace.

## What they found in the product

The causes come from reading the code beside the record.

| Check | What happened | Likely cause |
|---|---|---|
| `moment` | Renderings that began 1 to 2.2 s into a slow failover printed half of a batch | `Soundings` skips a stripe as soon as its lease lapses, which breaks the seal |
| `polled` | In three failovers in a row, a timed poll found a full queue empty. That stripe had acknowledged its node's write 1.8 s before | Only a renewal resets the time that `Lease.isAway` counts |
| `final-fields` | Reads that began in the first 1.3 s of an outage waited it out, or threw | `FieldAccess` asks whether the stripe serves only before the read begins to wait |
| `truthful` | A signalled reader threw `UnshareableException` after 5 s of an outage | `DraftWaits` allows only for the stripes of the block's locks, and this block was stalled on another |
| `truthful` | A lock around a snapshot threw `PartlySavedException`, with nothing written | A parallel stream's unfinished forks count as saving, though in a snapshot they cannot write |
| `quiet` | Renderings took about 40 s while the run was starved, and threw since their moments were over 30 s old | A sealed rendering keeps its moment while it queues for each lock |

The first cause is not confirmed. On one stripe, nine renderings that began while all servers were paused did not tear, perhaps since the first read waits for the lease. Several stripes were not tried.
The three `failover` calls took 8.6 to 10 s. No control shows that starvation alone caused them.

### At 4202c473

**`later-block-splits-rendering`.** On one stripe, 575 of 1,464 renderings showed no one moment, and 11 of them half of an `atomically`. On four, it was 551 of 1,816, and 8 showed half of a batch.
That needs no fault. No call, snapshot or backup did so.
Since f4816bab, a lock starts a new moment once a block under it has handed over a task, or written after saving a part. The load has both kinds: the parents of tasks, and the callers of hot sections.
With neither, no rendering was split. The manual gives this as a limit, but the lock does not record when its block began. So a block that began after the rendering, and cannot have set it off, splits it too.
The judge was not changed, so its counts include the documented cases, and could hide a rare second cause.
Test: `RenderingLocksIT.aRenderingKeepsItsMomentBesideALaterBlockThatHasATask`.

**`snapshot-fork-claims-save`.** A lock around a snapshot still throws `PartlySavedException` with nothing written. `Tasks.fork` leaves a snapshot's fork uncounted. But a fork from a thread outside the pool
also passes the pool's own hook, and `Tasks.handOver` counts it. The test of that fix forks from the pool's thread.
Test: `RethrownRefusalsIT.norDoesASnapshotsForkFromAPlainThread`. It is [now fixed](../bugs/snapshot-fork-claims-save.md).

**`final-field-waits-for-lease`.** Twice, a read of a final field began as its node went deaf, and returned the right value after 2.05 and 2.07 s. The check allows 2 s.
No connection closes in that fault, so `FinalReads` [waits until the lease lapses](../bugs/final-field-throws-in-outage.md). No read waited out an outage or threw. No test is expected to fail for this.

The four stripes never reached `never-stale-in-outage`, and had only 5 timed polls under a lock of a stripe that was away.

## Changes to the judge

| Change | Why | Instead it demands |
|---|---|---|
| A task excuses `PartlySavedException` only if it had not ended 0.5 s before | It was asked before the release, which can stall | |
| A parallel stream in a snapshot, and a bell's last wait, excuse nothing | Both could hide a false claim. The first did | The final audit reads each bell |
| Only the queue's own stripe excuses an empty poll | The manual promises that | |
| A rendering that begins while its node is kept from a stripe may show two moments | It has no seal, by design. A failover is no excuse | Each cell is whole and fresh, and none is older than one before it |
| A block with an addition may take effect and throw `PartlySavedException` | A wrong guess: the addition saves the block, and the release can then find the lease expired | The whole block is saved |
| `restore` gets `--no-clock-ran-ahead` | It refuses without an option. `--highest-token` would tell it the answer | Tokens rise, as before |
| A pause ends when the run does | `recovering` broke over a thread that was in the load's own pause, of up to 50 s at `PACE=1000` | |

## Excusing a split rendering

The first excuse ran from 3 s before a fault until 6 s after it, and covered 205 of 1,349 renderings on four stripes at d1748479. The manual allows two things, and each now has its own evidence.

| The manual | The evidence | Covered, at 3925b333 and 1e249948 |
|---|---|---|
| No seal, once a stripe has been silent for 3 s in an outage, or 10 s otherwise | The gaps between the answers to that node's bystander on that stripe | 69 of 3,073 on one stripe; 96 of 1,065 on four, whose deck was mostly cuts |
| A new moment at a lock with an exposed block inside | The load notes each such block. A message's delay is taken to be the slowest bystander's write in that second | 2,352 and 878 |

The second is wide because nearly every block of the load is exposed, and on starved cores blocks and delays are long. So the `shown` cells were added, whose blocks seldom are. They had every violation.

## TLS, web sessions, damaged disks and bookings

| Choice | Why |
|---|---|
| A cart and a booking are ledgers, like a cell | Every check of cells then judges them, with no second judge |
| Bookings and purses are born all through a run | Only a young object has been under one lock alone. A fixed set would meet another lock in its first second |
| A disk is damaged while the third server lags, and its server is then made the active | With two good copies and a mirror that never serves, a wrong repair would not show |
| Each process has its own copy of its credentials | With one directory, all would rotate at once |

Each run had four cores of a busy machine, and filled them: a bystander's write took about 130 ms at `PACE=100` and at 500. Lowering the nodes' priority did not help. So these ran at `PACE=1500`.

| Commit | Stripes | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| fc439e74 | 2, TLS, `PACE=500` | 1 | 11 | 87,444 | `moment` 81, `moment-existed` 121, before `later-block-splits-rendering` was fixed |
| fc439e74 | 1, TLS | | 9 | | Not judged: the node that forces snapshots wrote for too long, and the run gave up on it |
| 3925b333 | 1, TLS | 296578492 | 26 | 164,579 | `moment` 58, `moment-existed` 42 |
| 1e249948 | 4 | 125752358 | 20 | 115,596 | `moment` 16, `moment-existed` 14 |
| 1e249948 | 1, a control with shipping off | | None | 64,944 | `moment` 2, `moment-existed` 2, in 1,426 renderings |
| e6bdcc2d | 1, only bookings, purses, hot sections and bystanders, at `PACE=100` | 116879748 | 7 | 25,185 | None |

**`unsent-offer-exposes-block`.** An inner section is offered for shipping, and then runs in place. `Calls.send` has already noted a saved part, so the section's own writes expose the outer block.
A rendering that begins meanwhile then shows half of its batch. A program with one such block splits a rendering each time, and not with shipping off.

The control's two splits are not explained. Both were on the node with the smallest cache, and an exposed block entered 113 and 254 ms after each began. The rendering may have reached its round trip that late. The judge was not loosened.

## Lanes and speculation

The load's hot sections all write one ledger, so they conflict. `Seats` adds sections that can speculate. A holder's look is recorded as of the end of its stay, so a sale beside it breaks `fresh`.
The judge caught four doctored lines: a lost sale, a doubled one, a map that disagrees with its counter, and a sale beside a holder.

| Seats, with only bystanders beside them | Speculated |
|---|---|
| Two maps of 24 seats, each seat an object, and a holder every 0.5 s | 126 of 1,577 sales |
| Maps of 128 seats in flat arrays, new every 10 s, and a holder every 2.5 s | 4,496 of 5,959 |

Both runs below were at 890cdc1d and the usual pace, side by side for 706 s, on five and seven cores of a busy machine. No saved change was lost or doubled, and no lock had two holders.

| Stripes | Seed | Faults | Calls | Through lanes | Speculated | Shipped | Broken |
|---|---|---|---|---|---|---|---|
| 1 | 209696789 | 41 | 536,828 | 246,320 of 850,163 locks | 5,585 | 48,595 | `moment` 29, `moment-existed` 26 |
| 4 | 468216807 | 31 | 442,956 | 234,236 of 643,075 locks | 0, by design | 27,464 | `moment` 7, `moment-existed` 6, `fair` 2, `final-fields` 1 |

Both played kills, wipes and rollbacks of actives, failovers in a row, damaged disks, outages of a stripe, lost packets, killed and frozen nodes, switchovers and backups. Four stripes also had cuts between stripes, an eviction and a rolling restart.
Not tried: the rest of each deck, TLS, JDK 25 and virtual threads. One stripe had no eviction, and four never reached `never-stale-in-outage`.

| Finding | What is known |
|---|---|
| A refused speculation exposed its outer block | Found by reading. A program with one such block split a rendering in 2 of 2 runs, and not with shipping off. 141309a1 fixes it, after these runs began |
| 31 split renderings on one stripe | All of the `shown` cells, beside nested blocks. That fits the bug above, but the record does not say which calls speculated |
| 7 split renderings on four stripes | **Not explained**, and not that bug, since nothing speculated. All were of the `shown` cells, took 3.9 to 8.4 s, and began in or just after a fault. In six, an exposed block entered 52 to 478 ms after the start. In one, none did for 6.6 s |
| `fair` | [Since fixed](../bugs/fair-waiter-overtaken.md). The overtaken waiters had asked 1.02 and 1.11 s earlier. The judge takes a place to be saved after 1 s |
| `final-fields` | A read began 0.4 s before its node was cut off, and returned the right value after 2.46 s. It has the shape of `final-field-waits-for-lease` |

At 6c037a6d, with that fix, the program printed one moment in 2 of 2 runs. But the whole load without the web nodes, on one stripe and with no fault, still split 1 of 498 renderings, in 90,688 calls.
It took 4.0 s, and was of the `shown` cells. It and the seven had [two causes, both in the product](../bugs/slow-rendering-splits.md).

## Moves, covers, watches and permits

| Choice | Why |
|---|---|
| A move's partitions go back within the fault | The judge takes each cell to lie where it was placed. So no other fault meets a changed layout |
| Covers and speculations across stripes are counted from `DEBUG` lines | A metric would have changed the wire |
| A watch's call is due by the second recovery after the change | The deck leaves a second between faults, so a limit on calm time would seldom apply |
| One name has a single permit | A permit that a dead node kept would then break `recovering` |
| A restarted rendering's excuses count from its last start | The manual says that it begins then. Before, a block that was inside at its first start excused it, and one at its last start did not |

The judge caught four doctored lines: a failed move, a watch with no calls, calls that overlap, and a permit that is held twice. None tests the change to the excuses.

The machine was busy. The cores in the last three rows are what those runs got, as measured.

| Commit | Stripes | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 93a1ddda | 3, before the new checks | 843333098 | 8 | 181,312 | None, also with the new excuses |
| ca53b426, before a rebase | 3, beside a build | 602480709 | 1 move, stopped by hand | | Not judged. Its record has `moved` 1 |
| The same | 2, `PACE=1000`, no web nodes | 9846006 | The 3 moves | 68,555 | None |
| ca53b426 | 4 | 702006886 | A frozen node and 1 move, stopped by hand | | Not judged. Its record has `moved` 1 |
| ca53b426 | 1, no web nodes | 528598342 | 8, mostly of nodes | 119,018 | None |
| ca53b426 | 1, on about 4 cores | 513891843 | 36 | 505,750 | `moment` 1 and `moment-existed` 1, in one rendering |
| ca53b426 | 4, on 1.1 cores near its end | 244182775 | 2, and it ended there | 36,767 | `moment` 1, `recovering` 1, `failover` 3, `fair` 2 |
| ca53b426 | 4, a control on 3.4 to 7.6 cores | 244182775 | 16 | 239,378 | None |

The last two had no moves, full store or `DiskFaults` in their deck. Not tried: TLS, JDK 25, virtual threads, adding or removing a stripe, and the fixes that followed ca53b426.

| Reached | One stripe | The control on four |
|---|---|---|
| Covers begun, and recalled | | 30,457 and 1,145 |
| Speculations, and those across stripes | 5,046 | 866 and 422 |
| Shipped sections | 44,385 | 12,260 |
| Cases of `watched`, and of `permits` | 48,959 and 5,334 | 9,674 and 2,400 |
| Renderings, and those with no excuse at any lock | 2,277 and 179 | 756 and 27 |
| Untried, beside `moved`, `switchover` and the checks of TLS | The three of `spared`, `evict`, `stops` | `timeout`, `never-stale-in-outage`, `damaged-disks` |

Every other check was kept. In no judged run was a saved change lost or doubled, and no lock had two holders.

| Finding | What is known |
|---|---|
| A rendering of 30.3 s showed half of a batch, on four stripes | **Not explained**, and starvation excuses no wrong answer. Its first cell is from 24 s after its start, and it logged no new start. Another node expired meanwhile. The first exposed block entered 6.7 s after it began. It is `slow-rendering-splits` |
| A rendering of 2.1 s did so on one stripe, just after a full store | **Not explained.** It split at a lock that another node's exposed block entered 473 ms after it began, and the judge allowed about 445 ms. So it may be the manual's margin, with a longer delay than the bystanders showed. The judge was not loosened |
| At the usual pace, neither of two moves ended in 90 s | All 38 and 50 lulls failed. In the first run they waited for nodes to end their calls, which took 0.7 s on average if delegated, and 1.4 s if shipped. A lull lasts 250 ms and never grows. At `PACE=1000`, all six moves ended. It is `overloaded-heap-cannot-move` |
| `recovering`, `failover` and `fair` | All are limits on time: four loops were not served for 60 s, three writes took 8.2 to 9.2 s, and two waiters got no permit in 15 s. Every thread ended. The control passed the same two faults, so starvation is the likely cause |

## Kept copies, calm objects, rests, and renderings that run again

| Change | Why |
|---|---|
| An exposed block excuses a split only if nine overlap the rendering, under two of its locks | With fewer, the manual says that a further run keeps one moment |
| Two faults drop what an active sends to a node, and then end the connection | A plain kill loses few invalidations. The node keeps its lease, so no exception is excused |
| Two nodes sweep the cold cells | A stale copy of a busy cell is soon mended by the next change |
| `Fares` reads one object of each cell, right after a busy cell | Only the first object that waits for a stripe counts towards calm. A first version read whole cells in any order, and caught nothing in 847 calls on starved cores |
| All nodes rush for the same seats | So that the stripe makes a lock rest |

To see whether these can fail, a throwaway copy of the product had a safeguard cut out. Each run had only the loops concerned.

| Cut out | Stripes | Seed | Calls | Broken |
|---|---|---|---|---|
| Further runs of a rendering, and the wait before a calm object changes | 3, beside builds | 1065359120 | 13,742 | `moment` 14 and `moment-existed` 13, all in renderings. Also `failover` 4 and `recovering` 1, while every node stalled again and again |
| That wait, with today's `Fares` | 2 | 471348204 | 9,440 | `moment` 1: a new fare with the old notice. So that check is not sensitive |
| The invalidation of kept copies | 1 | 1065672409 | 5,570 | `fresh` 5, `recent` 7, `whole` 2, `ordered` 2, `truthful` 13, `quiet` 13 |

These runs of the real product had three cores and no web nodes. The first two filled them: a bystander's write took 100 ms at the median.

| Commit | Stripes | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 14d70cb9 | 2, `PACE=700` | 804730994 | 2, and two rounds with none | 71,347 | `recovering` 1 |
| eadb3f12 | 2, `PACE=2000`, no large batches | 172986655 | 16, with a move | 110,660 | None |
| 866365bb | 2, only fares and bystanders | 373178572 | 13, and five rounds with none | 28,128 | None, in 177 changes of calm objects |

**`recovering`.** On the node with the smallest cache, a rendering of four busy locks took 48.6 s, and the next 28.2 s. Taking one of those locks took up to 1.9 s at the median, and each further run queues for all four again.
No control shows how much of that was starvation.

## A second reading of changed tests

| Change | As strict as before? |
|---|---|
| 81df9261, 115f9068, 890cdc1d, `OutOfMemoryIT`, `PurchaseIT`, `SecuredClusterIT` | Stricter |
| `RenderingLocksIT` and `ExposedBlocksIT` in 709d4b99 | Stricter: the block must still show, and now with the rest of its moment |
| `EditedKeysIT` | Yes. Its lost assertions are in `KeyTextsIT`, and one that was expected to fail now passes. But an atomic body there no longer joins a task that writes, since such a task now saves only after the body |
| `DatesTest`, deleted | Its mechanism is gone, and `ElapsedTimeTest` covers the new one. After all machines reboot, mirrors no longer outvote a wrong clock, which is a stated limit |
| `OrderingsIT` | **No.** A reader that shared a flag, a semaphore or a pool with a block that waited for it got the saved value, and now must throw. The changelog has that. Tests that were expected to fail now assert an exception or a limit |
| ba931524 | It moves a restarted rendering's excuses later, as the manual does. That excuses some splits which it did not, and no longer excuses others |
| Lost permits, 2807e597 | Yes. The class is checked, and its cause still needs a fault. It may claim a save that did not happen, as the manual now says |
| `CacheCheck`, `ChoreCheck`, `WatchCheck` | New, and each has tests that it fails. A watch that never fires stops its thread, which breaks `RECOVERING`. `ChoreCheck` does not notice a refused cancel that took effect |
| `Day` and `Visitors`, d461226e | The same calls and audits |
| `MistakesTest`, d461226e | No: nothing tested that a peer declines a workload. `HazelcastTest` now does |
| `LostLinkScenariosTest.norDoesOneThatItsConstructorLeftAtZero` | No: since copies outlast a connection, it met no fetch, and failed for another reason. It now outdates the copy |
| `StampsTest`, `ReplicaFixture`, `NodeExpectationsTest`, the bound on claimed read grants, `Holders.onlyRead` in `Census` | Each follows a change of design, and checks the same answers |
| `SabotageTest`, `StripeCallScenariosTest`, `SocketHelpersTest`, `Resizer`, the runner | Yes |
| `SeatRush` | Slightly less: a refused run is now undone in every test of the class, and used to fail it. The final audit is the same |
| `Train`, b734f089 | Slightly less: the last bookings wait 200 ms after tips. A write under another lock may be refused, so the old demand was too strong |

## Whole decks at 91740197

Each deck had eight cores. A fault took 31 s with its recovery, mostly in waiting for the rendering of busy cells. So each deck was ended early, and a second run played the rest of it without that loop.
In no run was a saved change lost or doubled, and no lock had two holders.

| Stripes | Load | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 1, TLS, JDK 17 and 25 | All, `PACE=200` | 137278502 | 21 of 72 | 466,188 | None |
| The same | Without `rendering`, `PACE=600` | 234930763 | The other 51 | 407,855 | `moment` 2 and `moment-existed` 2, in two renderings |
| 4 | All, `PACE=1000` | 118596275 | 20 of 79 | 245,474 | `moment` 1 and `moment-existed` 1, in one rendering |
| 4 | Without `rendering`, `large` and `seat1`, `PACE=2500` | 641655222 | The other 59 | 296,188 | `moment` 1 and `moment-existed` 1, in one rendering |
| 1, TLS, on five cores | Reads, writes, bookings, seats and hot sections | 241957187 | 22 | 163,285 | None |

The last was added because nodes of different JDKs do not ship to each other. It shipped 44,875 sections.

| Reached, in each deck's two runs | One stripe | Four |
|---|---|---|
| Check-ins that kept copies, and those that had missed changes | 515 and 329 | 582 and 264 |
| Lists of covers to keep | | 3,457 |
| Readers held up by a missing node | 1,907 | 876 |
| Objects that became calm, and changes announced | | 2,091 and 1,539 |
| Rests from speculation | 526 | 284 |
| Speculations, and shipped sections | 27,611 and 2,945 | 14,059 and 81,004 |
| Moves, all of which ended | | 6 |
| Renderings, and those with no excuse | 3,655 and 2,922 | 3,037 and 2,234 |
| Renderings that showed two moments, excused by nine exposed blocks | 58 | 14 |

Not reached: a node that cannot keep its copies, and the pacing of frames to 32 nodes or more.

**The four broken renderings.** Each overlapped exposed blocks, and 1.2 to 1.7 s after its start its node lost a stripe for over a lease. The causes come from the code and the times, and were not reproduced.
At an exposed block a rendering repeats its round trip, and a stripe that is away then breaks the seal, so that it does not run again. And if a further run times out, `RepeatedRenderings` returns the first output.
The judge of 14d70cb9 excuses all four. The manual did not, and now has the case under `sealed-rendering-splits`. The judge was not loosened.

## A speculation that waits for good

Both runs were at 63392ca7, with seed 421462671, on two stripes and three cores. They had bookings, seats, hot sections, fares and reads.

| Run | Faults | Calls | Broken |
|---|---|---|---|
| Beside other tests | 15 | 42,291 | `failover` 13: writes took 8.6 to 19 s, while every node stalled again and again |
| Its control, on free cores | 5, and it ended there | 33,499 | `recovering` 21. Also `quiet` 16 and `timeout` 16, as the hung threads' nodes exited |

The control never reached the fault at which the first run broke. So starvation is the likely cause of that, but is not shown.

**`speculation-awaits-settled-batch`.** Two threads of one node waited for a save in `Speculations.finish` for 98 s, while every stripe served. Each held an outer lock, and 18 other threads hung too.
`awaitObstacle` asks to be woken when an object's newest overlay is settled, though a batch across stripes may be settled already, by another stripe's word. Nothing then wakes the thread until the next welcome or outage.
That code is the same at 91740197. A simulated story hangs in that way if the node hears of the commit from one stripe alone, and goes on if `awaitObstacle` skips a settled batch.

## A check that can pass

No whole deck had kept every promise for two rounds, so a new break would have hidden among the old ones. Every deck broke `moment` in renderings that take locks, and that promise is now [withdrawn](../bugs/sealed-rendering-splits.md).

| Change to the judge | Why | It still demands |
|---|---|---|
| A rendering may show several moments | One JVM prints the same | An instant for each cell's read, in the printed order, that fits the ledgers and the calls' times. `OneJvm` asks that of every rendering, also of one with no visible tear. Each split is counted |
| Larger stores | [The ledgers filled them](../bugs/store-fills-in-long-check.md) | No more garbage than the old store had room for |
| Each node also clears a map of its own | Any `PartlySavedException` from a `clear` passed | What is left there must fit the exception's class, both ways. A clear of the common cache is still judged only by its cause, since other nodes refill it |
| A wait for a future that runs out is recorded | A future that never finished passed | Nobody had seen the task end, by its future, a cancel or its writes. No stored future is unfinished at the end, and a task that is to throw has run |

A second reading, by a model, found three places where that was looser than before, and closed them:

- The rendering of busy locks had been given three minutes after a fault, since it can run nine times. A slow rendering is an open bug, and no run had needed that, so it has one minute again.
- A collector that freed nothing under load would have passed: its garbage counted as live, and a nearly full store only ended the run. That now breaks `freed`, and the last size is taken after two more cycles.
- `OneJvm` passed a cell's last write though another ledger put it behind a call that began after the rendering. Against a search of every order, on 200,000 small random histories, it passed 204 wrongly. It now agrees on all.

Not chosen: excusing a split only beside an exposed block. Nearly every block of the load is exposed, and two earlier judges of that kind failed on their margins.

All runs were on a machine with one to three times as many busy threads as cores. In none was a saved change lost or doubled, and no lock had two holders.

| Product | Stripes | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 79a9d6d7, with its load and judge | 1, `PACE=200` | 729593 | All 70, in 28 minutes | 1,950,429 | `moment` 178, `moment-existed` 224, `freed` 1 |
| That record, with the new judge | | | | | `freed` 1, by the ledgers' size. Of 10,506 renderings, 236 passed as splits, and 60 of those had part of a batch |
| 3b371322, before two fixes, with the new load | 2, TLS, `PACE=1500` | 1 | 13 | 201,845 | `additions` 15, by `inner-write-splits-block`. `whole` 16, `backup` 2 and `followed` 4, in the two carts that met `shipped-section-drops-copy`. `web-served` 2: see below |
| 7abd5bfd | 1, with only writes, reads, fair waits, tasks and clears | 3 | 18, with seven outages | 109,526 | None |
| 364ccf31 and later | 2 | 4 | None. Stopped as it started, to change the load | | Not judged |
| eecc5a98, with "Count every call that may set off work unseen" | 2, `PACE=300` | 4 | 10 | 315,356 | None. 33 splits in 1,750 renderings |
| f584080a | 1, TLS, `PACE=300` | 6 | 7 | 185,240 | None. 34 splits in 1,254 renderings |
| cdebf35d | 4, `PACE=500`, on eight cores beside the self-test | 7 | 5 | 111,275 | `failover` 2. 6 splits in 294 renderings |

The third row shows that the new load catches both bugs. The run with set-off work had 71 blocks fail after their output, and 914 failed bodies that held a permit. Neither loop has met a product without its fix.

| Finding | What is known |
|---|---|
| `web-served` 2 | With no fault, the first request on each web node failed: "A task of this request failed while a copied session attribute had unsaved changes". It had started a lasting thread, which counts as its task, and both used one shared lock. The manual has that rule, but **why the thread's batch was refused is not known.** The load now starts that thread in `main` |
| `failover` 2 | Two writes under locks that all nodes want took 8.2 and 9.6 s, where 8 s are allowed. They began just before every active was killed. The cores were full, and recoveries took up to 66 s. **There was no control** |
| The self-test | On the third row's record it missed one lie of about 140: a holder's look at a seat that nobody ever bought, which was no lie. That line now doctors a sold seat, and is caught |
| `fair` 2, in three earlier runs | **Not reproduced** in 16,496 cases, and those records are gone. The longest wait for a permit outside a fault was 4.8 s, and 7.5 s can break the check. A full store refuses the feeders, and two of those runs had one or were starved. That is a guess |
| `never-stale-in-outage` 1, in an earlier run | **Not reproduced.** All 18 reads that were served in an outage began in its first 0.3 s. So a stale one would be `stale-while-servers-are-gone`, which stays. The check was not loosened, and a deck can still break by it |

### Two tests

| Test | Was | Now |
|---|---|---|
| `LongChainGarbageTest` | Its carts had been made smaller so that it passed, and it only counted refusals | Both sizes. With the first, 2 of 6,000 writes are still refused, which it pins: two cycles make 7.2 MB of garbage, and the live carts leave 7.1 MB. Exactly the live objects must stay |
| `StripeCommandsIT` | Any failed switchover was repeated, and the moved server could give up its role | Only a refusal that changed nothing is repeated, and the server must stay the active. So it needs cores of its own |

## The decks for 0.3.0

Each run had eight cores, which were 70 to 90% busy, the whole load, and JDK 17. No limit or check was changed. In none was a saved change lost or doubled, and no lock had two holders.

| Commit | Stripes | Options | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|---|
| 58b75395 | 1 | `TLS=1 PACE=300 HALF=1` | 992718492 | All 37 | 1,045,462 | `fair` 1 |
| 868d0842 | 1 | `TLS=1 PACE=300 HALF=2` | 648608276 | All 37 | 903,806 | None |
| 58b75395 | 4 | `PACE=700 HALF=1` | 464304969 | All 43 | 1,211,208 | None |
| e578231c | 4 | `PACE=700 HALF=2` | 767543064 | 11 of 42, ended for want of time | 343,021 | None |
| e578231c | 4 | `PACE=700`, and seven more faults of that half | 911980180 | 7 | 109,838 | None |

So one stripe met all 74 faults, and four met 61 of 85, without `shrink-and-kill-active` and `rolling-restart`. Only the last two runs had the fixes between 868d0842 and e578231c, and none had "Take back what three fixes cost a booking".
The first three shipped 443,796 sections and speculated 82,667. Of their 16,410 renderings, 423 passed as splits that one JVM could print, and 99 of those had part of a batch. Only the first run reached `never-stale-in-outage`.

**`fair`.** In `freeze-node-and-active`, a semaphore's waiter was served before two that had asked 1.5 and 0.7 s earlier. The paused node had itself asked 75 ms before its pause, and a permit then lay free for 4 s.
That fits [`fair-order-has-gaps`](../bugs/fair-order-has-gaps.md): the paused node keeps the others from listing their places, and the last of them finds the line empty. The cause comes from the code and the times, and **was not reproduced** for a semaphore.

Two controls repeated that fault, on one stripe, with `PACE=300 WITHOUT='(?!fair|bystander-solo).*'` and seed 426748179. They ran at a low priority on the cores of the second run, and one also on those of the last.

| Commit | Faults | Calls | Broken |
|---|---|---|---|
| 034860e4 | 34 | 17,362 | `fair` 13, in two of the faults, and all at the fair **lock** |
| e578231c | 27 | 14,841 | None |

So the released code has such a gap at a lock too: one node took it again and again, while two others waited for up to 3.3 s. Probably they waited in the `Lobby` for the paused node, and had not yet asked for the lock's grant, so the line looked quiet.
That logic has not changed, so the second control does not show that the gap is closed. No test is expected to fail for it.

**Not in the list,** and so only in their own tests: zones, a shipped section's log lines, a `compute` beside an undone `clear`, a Spring cache's outdated loads, freeing cancelled tasks early, a rendering after a remote read-only block,
a log that nobody reads, `recover` with moved partitions, and a new field that a library may set. The load takes no monitor of a bean, a service or a value, and sends nothing over a WebSocket. It restores with `--highest-token=0`.

## The decks after the active's split

The load gained a service's bodies of `atomically`, time limits, a crowd of 256 callers, a moving lock that links new objects, and bookings with dates and decimals. The judge gained `bodies`, `busy` and `printed`, and each caught its lie.
The list now has the promises that the last section found missing. Of those, the record tries only that a caller prints its section's lines once. No limit or check was changed.

Each deck had eight cores, which were 84 and 89% busy when measured, and JDK 17. In no run was a saved change lost or doubled, and no lock had two holders.

| Commit | Stripes | Options | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|---|
| 732ea91f | 1 | `TLS=1 PACE=300 HALF=1` | 483206050 | 13 of 37 | 471,598 | None |
| b5ae58d3 | 1 | `TLS=1 PACE=900 WITHOUT=rendering` | 191187852 | The other 24 | 257,900 | None |
| 2e766680 | 1 | `TLS=1 PACE=700 HALF=2 WITHOUT=rendering` | 5687590 | All 37 | 406,950 | None |
| 732ea91f | 4 | `PACE=700 HALF=2` | 359587696 | 5 of 42 | 137,236 | None |
| c03655c0 | 4 | `PACE=2000 WITHOUT='rendering\|seat1'` | 146190208 | 35 of the other 37 | 633,031 | `resized` 1 |

With the whole load a fault took about 45 s, mostly in waiting for the rendering of busy cells. So the first run of each layout was ended early, and a lighter load played the rest.
One stripe met all 74 faults. Four met 40 of 85: none of the first half, nor `damaged-active` or `two-failovers`. Only the third row had the fixes of a949653d and 2e766680.

**`resized`.** In `shrink-and-kill-active`, the run killed `stripes remove` at its limit of 90 s for a command. It had repeated the move that the fault called off, and was in the last of its four. A second `stripes remove` ended in 5 s.
Each move waited for older calls, and took about 18 s, against 11 s in that run's earlier `resize`. The whole load slowed as it went: renderings from 1.5 s to 4 to 9 s, and bystanders' writes from 270 to 350 to 490 ms.
**Why it slowed is not known, and there was no control.** So the promise counts as broken in that run.

| Reached | One stripe | Four |
|---|---|---|
| Shipped bodies, among the quarter that log | 5,453 | 5,699 |
| Of those: undone, inside a booking's lock, with a time limit | 921, 768, 1,740 | 934, 543, 1,711 |
| Of those: saved with a task, and with a map's writes | 177, 206 | 170, 156 |
| Timed bodies that found their lock busy | 3,616 | 3,966 |
| Delegated calls that began behind 128 others | 10,842 | 12,933 |
| Writes of the chain on another node than the last | 12,938 | 10,720 |
| Reads of dates and decimals on a node with a tiny cache | 26,083 | 13,110 |
| Times that a back took its own thread | 240 | 701 |

The crowd and the chain are counted from the callers' side: no server says that a call stood in its line, or that a grant brought links. Nothing counts shipped runs of tasks, or objects that were cached as bytes.
The servers lower the share at which the back takes its thread, and on four stripes only two have one.

### Trials and a control

The trials had bookings and the new loops only, on four cores of a machine with three times as many busy threads as cores.

| Run | Calls | Result |
|---|---|---|
| Seed 11, one fault | | No check was broken, but the judge stopped, since the list lacked the new checks. No body shipped: each returned an exception, which cannot travel as a result |
| Seed 12, three faults | 7,551 | `truthful` 1 and `quiet` 1, by one `UnshareableException` |
| Seed 13 | | The servers refused `-Doneheap.back.busy` as an unknown setting. The switch is now `io.oneheap.back.busy` |
| Seed 13 again, two stripes, two faults | 5,714 | None |
| The former load on 0175f87e, `TLS=1 PACE=300`, seed 77, no fault | 75,458 | None. All threads were served after 14, 9 and 19 s |
| The same on 2e766680 | 101,746 | None. 3.5, 7 and 21 s |

In seed 12, a block wrote its booking, counted its next call in an unshared counter, and then waited 8.9 s for a train. Another thread read that booking unlocked, and threw.
A counter is a signal, and [the manual](../../client/node/src/main/java/io/oneheap/node/engine/tasks/package-info.java) gives a signalled reader 5 s. The load now counts ahead of the block. A program that keeps statistics in a block, and then waits that long for a hot lock, can meet the same.

The last two rows suggest that the product did not slow the recoveries. But each is one run, and each shared its cores with the end of another.
The node with a cache of 300 KB received 4,950 bytes for each lock that it took, against 4,030, and evicted 20 copies against 15. Sending up to 128 objects with a graph is the likely cause.

### A second reading

| Change | As strict as before? |
|---|---|
| `WholeBlocksIT`, b88ca95d | Yes. The assertions are the same, and all seven locks must now pass on before the thaw |
| `HandedCopiesIT`, fa299d39 | Stricter. The former case demands its exact outcome and state. `aLateCallThatThrows…` is expected to fail at any assertion, so a failed set-up would pass too |
| `ExposedBlocksIT`, 0187efe0 | Stricter: the right text in place of an exception. It no longer renders a second time. `SilentInnerBlocksIT` has the exception's message, but not its class |
| `RenderingScenariosTest`, 0187efe0 | A different demand. The first run must now throw, and the test itself starts it again, so only the system tests show that the runtime does. The refusal that remains has an expected failure |
| `CallsTest`, b6cbfe22 | Yes. The call now goes out behind the grant, and the offer must still not become a request |
| `SeatRush`, b6cbfe22 | Yes for its earlier users. Only `OverloadTest` excuses refused runs and expiries, also in its case with no fault |
| The simulator, 718f3b65 | Stricter, since backs lag. The census first empties the back's queue, so it would miss a back that is never woken. Three pinned seeds run with no lag, as they did. The sabotage tests cut the same steps in their new places |
| `LaggingBackTest`, 3d1983c0 | **No.** A case in which an active loses its mirrors demanded that the node hears of its save before its link closes. Its replacement closes the core, and checks only the store. The former case is now back beside it |

The decks with early hand-offs and known grants have [their own record](../measurements/promises-with-early-hand-offs.md).
