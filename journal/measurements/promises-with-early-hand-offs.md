# The promises, with early hand-offs and known grants

[The check](../../verification/promises/README.md) was run once locks could pass on before their batches are saved, and a new active could grant them before all nodes had checked in.
In no run was a saved change lost or doubled, no lock had two holders, and no read was wrong. **Two of the three final decks broke a promise,** and no whole deck was played.

## What the check gained

| Change | Why |
|---|---|
| Eight faults that hold back the logs' writes with `strace`, and then kill servers or cut them off | A kill alone hardly ever loses a record that is only in memory. This loses writes that had not begun, but not those that were written and not forced |
| `held`: in the four of those that hit one machine at a time, no server may report a lost batch | Otherwise a paused node's expiry would hide the loss. It was not run through the self-test |
| A moving lock on each stripe, which all nodes ask for together | With random pauses, four stripes passed locks on early only about 7 times a second |
| Locks with new names | Nearly every other lock is with some node, so four failovers gave only 4 grants ahead of the last check-in |

No check was loosened. `clean` needed no change: a read is recorded once its release has returned, and must be in the final ledger.

## Runs

All had JDK 17 and, but for the first, eight cores and `WITHOUT=rendering`. The faults were chosen for the new paths. The final decks are the last three rows that were judged.

| Product | Stripes | Options | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|---|
| 68ee18813 | 1 | A trial with few loops, on four busy cores, `PACE=300` | 981609403 | 4 | 15,934 | None. It was judged afterwards, since the list had changed under it |
| 800c8b6b4 | 4 | `PACE=1200` | 91695666 | Stopped as it started, to change the faults | | Not judged |
| 800c8b6b4 | 4 | `PACE=1200` | 477955730 | 17 of 20 | 178,326 | None |
| b279ce92f | 4 | `PACE=1200`, only power cuts | 48358309 | 5 | 42,886 | None |
| cfea4e448 | 1 | `TLS=1 PACE=700` | 546732910 | 22 of 61, ended by the break | 386,200 | **`quiet`, `timeout`, `failover`, `recovering`, `truthful`** |
| cfea4e448 | 4 | `PACE=1200` | 1012439695 | 32 of 50 | 509,498 | **`quiet` 2** |
| a01e74134 | 1 | `TLS=1 PACE=700` | 821075371 | Stopped after about one, to change the faults | | Not judged |
| a01e74134 | 1 | `TLS=1 PACE=700`, faults that the broken deck had left | 102699806 | 21 of 25 | 229,328 | None |

On one stripe, [a node ran out of memory](../bugs/questions-fill-node-memory.md) and left the heap, and every violation is that node's. The last run does not clear that.
On four, [two calls lost their moments after a move](../bugs/move-loses-moment-of-short-call.md). Two nodes of that run were each paused once for a histogram of their memory, five minutes earlier.

Four stripes again slowed as they went. All threads were served about 10 s after the first faults, and 56 s after the last, where 60 s are allowed.
Renderings went from 4 s to 9 s, while the writes of the node that has only bystanders stayed near 20 ms. [A later run](promises-on-whole-decks.md#why-four-stripes-slow-down) found a cause.

No run tried a backup, a resize, a rolling restart, a follower or a full store. Only one stripe met a damaged disk, and only once.

| Reached in the final decks | One stripe, broken | One stripe | Four |
|---|---|---|---|
| Locks that passed on early | 15,300 | 10,955 | 10,292 |
| Nodes that expired since they had used a lost batch | 0 | 5 | 8 |
| Sections of the moving locks that saw another node's lost batch, and threw | 0 | 1 | 3 |
| Locks granted before all nodes had checked in | 3,050 | 3,937 | 1,062 |
| Nodes that named their copies after a welcome | 192 | 176 | 365 |
| Copies that were invalidated before they were named | 82,385 | 63,691 | 31,015 |
| Shipped atomic bodies, among the quarter that log | 2,042 | 1,155 | 3,476 |
| Times that a back took its own thread | 35 | 50 | 851 |

A wrong guess: that slowing the disks first would make more locks pass on early. Three such power cuts on one stripe lost no batch that a node had used.
Probably some rare record is then always unsaved, which bars early hand-offs. The last run mostly stopped the disks at once.

## A second reading

This covers the changes to existing tests and checkers from 81fed22f to 542003db2. They were read, and only `MovingLockScenariosTest` was run.

| Change | As strict as before? |
|---|---|
| `RemovalScenariosTest` | Yes. A stall stages the race, and the assertions are the same |
| `StripeCommandsIT` | Yes. Two assertions changed places. That does not mend the failure that led to it |
| `ShippedBodiesIT.aShutdownWaitsForATaskThatABodyHasSubmitted` | Yes. The body must now ship, and each run is still counted after `awaitTermination`. But it counts any shipped section of the caller's, which could be the task's own |
| `MovingLockScenariosTest.twoHundredNodes…` | **No.** It allows 1,599 invalidations in place of 1,000, and there are 1,047. So it would miss a rise by half |
| `MovingLockScenariosTest.aPatchDoesNotRepeat…` | Yes, for a rival that saves in place. It no longer tries one that hands the lock on early |
| The simulator's excuse for an expiry after a lost batch | **A little wider than the promise.** Any two deaths since the node's last welcome count, also two failovers far apart. And one stripe's log line excuses the node on each stripe that has had two |
| The simulator's `outlastEvictions` | **A little looser.** Any run in which a node named a held batch now gets a lease and a second more before its last checks |
| `SimulatedNode` lets a lock's holders see inherited batches | As far as `clean` has changed. It takes the server's word for which those are. `KnownBatch.isInherited` is set, and never read |
| `RandomFaults`, `RandomRunTest`, `ToyLedger`, `ServerLog` | Stricter. The new blows deal all seeds afresh |
| `handoffs.pml` | It follows the design that was built, with four more searches. No assertion is gone, but a node is no longer granted the lock while its own batch is open |
| `KeptCopyScenariosTest.aCoverWhoseRecallWasLostIsNotKept` | **Not quite.** The cover's assertions are the same, but the writer is killed, so nothing shows that it would have succeeded |
| `KeptCopySabotageTest.unlessTheNodeGivesItUp…` | At level 2, yes. **At level 3 nothing now shows that this safeguard is needed** |
| `CheckInScenariosTest` | Yes. The former bound holds at level 2, and level 3 has an exact count |
| `FailoverTest.aMissingNodeGetsAWholeLease…` | Yes, for the new promise: the missing node now holds the lock |
| `RandomMovesTest`'s three pinned seeds | They had drifted, and are now scripts with direct assertions. `aNewStripeThatOwnsNothingCostsNoMoment` counts a message, and does not reach the original exception |
| `HandedCopiesIT`, `EvictedValuesIT`, `SlowActiveTest`, `WarmUpIT`, `alerts-test.yml` | Stricter. Four expected failures must now pass |
| `SabotageTest`, `LevelsIT`, `ShippingIT`, `CallsTest`, `CostsIT`, `ExpiryTest`, `CollectorPaceTest`, `HoldersTest`, `ScratchStripeTest`, `ChangeWeaverTest` | Yes. They follow the code's names, or only gain cases |

## What was then tightened

| Found looser | Now |
|---|---|
| The bound of 1,599 invalidations | 1,099: one early grant in six may cost one more. There are 1,047 |
| The excuse for an expiry after a lost batch | A server must die before another that had died is in step again. The line excuses the node only on the stripe that logged it |
| `outlastEvictions` | It waits only after an operator's eviction, as it first did. The audit waits until every node is welcomed, which an evicted one is not |
| The writer whose recall was lost | `aWriterWhoseRecallWasLostSucceeds`, at levels 2 and 3 |
| The safeguard for new objects at level 3 | There it is one of two, since the check-in's filter has the new object too. A test shows that either is enough, and that the story fails without both |
| `KnownBatch.isInherited` | Removed. The simulator still takes the server's word for which batches are inherited |

With these, 600 seeds from 63600000 on one stripe, and 400 from 63601000 on two to four, all passed. In them 35 nodes expired over a lost batch.

Two later changes were read too, and both are as strict. Each test was also run without the fix that it guards, and failed.
`AtomicityIT.aBodyLeavesAllItsLocks…` (3be79d658) has the same assertions, with both locks on one stripe. `FramesTest` (cb0f96539) is new, and replaced nothing.
