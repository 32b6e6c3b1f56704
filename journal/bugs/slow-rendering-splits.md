# Why slow sealed renderings showed two moments

**The problem.** [The check of the promises](../decisions/checking-the-promises.md) found eight sealed renderings of 4 to 8 s that showed two moments, with no exposed block inside as they began.
Seven were in faults, and one in none. The guess was that the judge dated their round trip too early. That was wrong: both causes were in the product.

## The evidence

A temporary patch tagged each entry of a lock's `Exposures` with its origin, and had the node print the entry for which a rendering of the `shown` cells gave up its moment.
Both runs had two stripes, five cores, seed 468216807, and a deck of failovers, switchovers, frozen nodes and brief cuts.

| A new moment, for | Before: 348 renderings, 12 faults | After: 312 renderings, 11 faults |
|---|---|---|
| A block that was dated before the round trip | 22 | 24 |
| A new active | 9 | 8 |
| A lock that was taken back from its holder | 4 | 4 |
| Two blocks that counted as one | 3 | 0 |
| No seal | 2 | 0 |
| *Violations of `moment`* | 2 | 0 |

Both violations were for a new active, and had begun their round trips within 26 ms. After the fix, 55 of all 520 renderings started again.
On so few cores the judge has an excuse at some lock for nine renderings in ten, so its verdict says less than the tests do.

The old records agree. Each of the seven overlapped a switchover, a failover, or a node that was frozen or cut off for over a lease. Replaying the eighth's blocks through the old merging
joined one that entered 769 ms before the rendering to three that entered 711 to 1,022 ms after it began.

## Merging came too soon

A lock kept eight blocks, but over its whole life, so old ones took most of the places. Six new blocks were enough to merge across a rendering's start.
Now the latest eight are exact, and four more cover the past. A lock that has been exposed takes 64 more bytes for each of its two logs, and its grants up to four more entries. The cost in time was not measured.

## A fault loses the blocks' times

A new active, or one that takes a lock back, must assume that every block so far was exposed long ago. A node with a new connection cannot compare its start with the active's clock.
These options were reasoned, not measured.

| Option | Result |
|---|---|
| Keep the moment | It may pass the block that set the rendering off, which no JVM does |
| Throw | `moment` allows it, but `quiet` says that such a fault only stalls calls |
| Save the times with each batch | It costs every exposed write, and misses a block that writes nothing. A node that dies with a cached grant has told nobody of that one |
| Start the rendering again | Chosen. A sealed rendering has changed nothing shared, and a result can be dropped |

It runs to its end first, since an exception would pass through the program's handlers and Jackson's. An unshared top object must have no state that the rendering could have changed.
That showed a hole in the seal: a write to the object that the caller had written last skipped the node, and did not break it.

**What is left** is `fault-splits-streamed-rendering`. Output in a caller's stream or generator cannot be taken back, nor can what a mutable unshared object has done.

**Starting again at every exposed block** was not chosen. If the second run keeps the first one's start, it ends, but may show a batch that has heard from a running block, and not that block.
If it counts as new, it is right, but may never end beside a busy writer. A few tries would make such splits rarer, and promise nothing.

**The judge** now takes a rendering to begin when its node logged the last start, if a fault was under way. Its other bounds are as they were. It still finds both violations in the record from before the fix.

**Tests.** `RenderingsInFaultsIT`, and `ExposuresTest.theLatestEightBlocksAreNeverOwedToAnEarlierTime`.

## Two more

At ca53b426, two sealed renderings printed half of a nested batch, and did not start again. One took 30.3 s on four starved stripes (seed 244182775). Its first lock's first exposed block
entered 6.7 s after its start, on a node that took up to 5.6 s for a write. The other took 2.1 s on one stripe (seed 513891843), and split for a block that entered after 473 ms.

Those records have no times of recalls, so they cannot say which cause it was. Instead, every caller of `Strand.restartMoment` and `Seal.breakOpen` was read. The first row fits both records,
and reproduces in the simulator with one recall that is held for a second.

| A way to a new moment | Now | Test |
|---|---|---|
| A node dated its blocks by the active's time in the last message alone. A recall that was 5 s on its way made them 5 s older | It also keeps the reading that says most | `RenderingScenariosTest.aSlowRecallDoesNotMakeALaterBlockSeemEarlier` |
| Locks with the same hash owed each other's blocks | A slot knows which lock was exposed last, and spares the others its blocks | `LockStampsTest` |
| After a second's wait for any block that had signalled the thread, the seal broke. That rule was older than the blocks' times, which made it needless | Removed | `ExposedBlocksIT.itStaysSealedAfterASlowBlockUnderAnotherLockHasWokenIt` |
| A moment that opened under a lock ended at the release, if the lock's last batch was unsaved | The moment keeps that batch | `RenderingScenariosTest.itKeepsItsMomentAsItLeavesAFirstLockWhoseBatchWasUnsaved` |
| A queue's `size` went round its lock after a second | It runs again | `ExposedBlocksIT.itShowsOneMomentAfterGoingRoundALockThatIsKeptForLong` |
| An exposed block, a merged one, or one in doubt | It runs again | `ExposedBlocksIT` |
| A fault | It starts again, as before | `RenderingsInFaultsIT` |
| A body that may write, a wait, a write, a snapshot, a new field, a stripe that is away, the habit, ten million locks | As before: the rendering is not sealed there | |
| A moment that is lost or too old | It throws, as before. Waits for locks no longer age it, which ends `sealed-rendering-outlasts-moment` | `RenderingScenariosTest.itsWaitForALockDoesNotAgeItsMoment` |

**The rule** does not rest on that list. The seal counts the moments that open, and a rendering with more than one runs again. These options were reasoned, not measured.

| Option | Result |
|---|---|
| Date exactly | Impossible. A node with a cached grant sends nothing as its block is exposed |
| Start anew until no order is in doubt | It never ends beside one busy writer that logs |
| Hold every doubtful lock in the next run | It always ends, but a `toString` could hold a thousand locks, in any order |
| Throw after some tries | A log line would throw with no fault |
| Run again in the last moment, and fall back on the first output | Chosen. That moment opened under the busy lock, which so owes it nothing. The result is never worse than the first run's, so the judge is unchanged |

**What is left** is `sealed-rendering-splits`, which takes in `fault-splits-streamed-rendering`: output in a stream, or several locks whose exposed blocks never pause.

## Half a block under its own lock

Weighing those options showed a worse fault. A rendering's moment moved on, like a call's, while nothing that it had shown had changed. So it could reach the first part of a block that began later,
and then backdate that block's lock. `ExposedBlocksIT.itShowsNoPartOfALaterBlockThoughAllThatItHasShownIsUnchanged` printed `1 0` under the lock, which no JVM does.

A sealed moment now stays where it opened, and blocks are owed up to that time, not just to the start of the round trip. That costs a fetch for each object that has changed since.
On the rendering's own node, the later time counts only for a lock whose blocks save in parts. For all locks, it would split every streamed rendering beside a busy writer that logs.
So a block there that is first exposed during the round trip still comes after the rendering, even if another thread has heard from it and saved something within that same trip. That was [`rendering-passes-new-block`](rendering-passes-new-block.md), since fixed.

A first version kept the unsaved batch in view, but not once it was saved, and so showed a new value and then an old one. The scenario caught that.

Two short runs of the check followed, with 202 and 79 renderings, and broke nothing. The judge had an excuse for all but 20 of those, so the tests say more.

## Tests for what is left

These are expected to fail. Each fixes the order of its threads, and so rests on no race.

| Bug | Test | What it gets |
|---|---|---|
| `rendering-passes-new-block` | `RenderingScenariosTest.soItDoesIfTheBlockIsFirstExposedDuringItsRoundTrip` | `reply 1, block 0` |
| `sealed-rendering-splits`, with no fault | `ExposedBlocksIT.aStreamedRenderingShowsOneMomentBesideAnExposedBlock` | 100 seats free and 1 sold, of 100 |
| `repeated-rendering-is-slow` | `ExposedBlocksIT.itRunsNoMoreOftenBesideTwoBusyLocksThanBesideOne` | Five runs, where it allows two |

The first holds up the round trip to one of two stripes. Meanwhile a block enters and is exposed, and another thread saves a reply on the other stripe.
The rendering reads the reply, and then takes the block's lock. In one JVM that comes after the block, which was inside before the reply was written. A control exposes the block before the trip, and gets `reply 1, block 1`.

**A fix of one line** is for `Seal.stampOwedTo` always to use `chosenAt` for the node's own blocks. `Lock.hasSentPart` could then go. With that, the scenario passes, and so do the other 11 of its class. Nothing else was run on it.
It can only raise the stamp that a rendering owes, and so trades an output that no JVM prints for one that a JVM can.
The price, reasoned and not measured, is that every block which is exposed during the trip then ends the moment. Beside a busy writer that logs, more renderings would run again, more streamed ones would split,
and more that take one lock inside another could throw. It is not applied, since the check of the promises has not run on it, and its judge may need the same rule.
