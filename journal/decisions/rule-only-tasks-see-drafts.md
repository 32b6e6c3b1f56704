# Only a block and its tasks see its unsaved writes

This ends `pool-shows-half-block`, `told-call-shows-two-moments` and `handover-inside-lock`.

## The problem

A block debits, signals a thread, perhaps waits for it, and then credits. That thread reads the account. Java demands the debit, and OneHeap
promises that no read shows part of a batch. If the block waits for the reader, no value serves both. A worker and an auditor make the same calls.

The node used to guess which it was. It looked at the block's stack, counted its sleeps, showed the drafts after 20 ms on a lock or 2 s in all,
and asked whether a library's class was named `…Pool` or `…Bag`. Each guess had its bug: [half a block](../bugs/pool-shows-half-block.md),
[two moments](../bugs/told-call-shows-two-moments.md) and [the old value](../bugs/handover-inside-lock.md).

## The rule

Code that the block hands over reads its drafts. Every other thread of the node waits for the save (`DraftWaits`). Hooks no longer decide who sees a draft.
They only decide how a wait ends if the block does not: with an exception after a known signal, and otherwise with the saved value.

## What was tried

| Option | Result |
|---|---|
| Throw at every reader whose block does not end | Built. Threads that had told each other nothing threw in 192 of 916 calls |
| Wait, with no hooks for flags, locks and conditions | Built. Torn totals fell from 253 of 430 to 0 of 325. But a block that set a flag and awaited its reader gave it the old value in silence. So `SynchronizingWeaver` stays |
| Keep latches and queues as weak links from parent to task | Built. That left two ways to pass a signal on, and a block that had counted down a latch shipped no sections. One table of signals serves all |
| Let a signalled reader wait for the node's `timeout` of 30 s | Built. A block that awaited its reader kept its lock for all that time, and a program that gave its worker 10 s took it for hung. The limit is 5 s, so beside a slower block such a reader throws needlessly |
| Have every signalled thread wait before it opens a moment | Not built. All requests pass the same counters and monitors, so each getter would wait for every slow block on the node |
| Throw whenever a call's moment cannot show a signalled write | Not built. A moment knows its objects by 64 bits, so on a busy node any wait pins it. A page that lists shows would fail beside any counter |

The last two led to two kinds of signal. One that wakes a thread holds back its next moment, and then the call is right or throws. A lock or a counter holds it back
only if the call begins at the object whose lock the block holds. Otherwise the call may show the whole state from before the block.

## Details that avoid needless exceptions

- A signal covers only the writes before it. Otherwise one pass of a monitor would cover the whole block.
- A monitor signals once it is held. Its present holder has not been told by a block that is queuing for it.
- In a cycle of readers, one with no signal gives way first.
- The second of patience belongs to the block. If each reader had its own, a long block would cost every new request thread 1 s.

Eight threads then transferred beside three auditors, all passing one counter, monitor, flag, cache entry or pool. Of about 4,300 blocks and 580 audits, none threw and no total was wrong.
The machine was overloaded, so that is a small sample.

## Cost

An unlocked read of something that a thread of the same node is changing waits for that block and its save. A race made only of such reads ran five times slower.
A block that wakes a hand-written worker and awaits it makes that worker throw. About 30 tests did so, and demanded the draft or the old value.

A call carries the ids that its caller would wait for, and the holder declines it if it has read one. Those are the signalled blocks' objects and its own arguments.
Listing every draft of the node would add a walk over all its threads to each call on a hot lock.

## An independent attempt to break it

Small programs ran on this rule and on 6a3c0785. Each of these gave the right answer before the rule, except the second.

| Program | Result | Fix |
|---|---|---|
| A block changes the last of 300 accounts and counts. Another thread sees the count, and sums them in a call | The old total. Nothing that it had read had changed, but 300 objects fill a moment's 64 bits. A parallel stream or a concurrent map's scan pinned it too | A moment that opens with signals lists its objects, up to 100,000. A thread with no lock waits before it pins one |
| An atomic body submits one `Runnable` three times, and throws | Two runs saved | One link for each run |
| A body submits a task and succeeds. A later or inner body under the same lock throws | The first body's task was refused, unseen in its future | Each body has its own set of writes |

Then a server's requests ran for 3 s, with a pool, a `synchronized` log and sleeps inside blocks. The machine was overloaded, so only large ratios count.

| Requests completed | Before the rule | With it | Mended |
|---|---|---|---|
| Getters on an unrelated object, after a queue's pool that blocks of 200 ms use | 2,006 | 540 | 2,381 |
| The same after a semaphore | 2,332 | 735 | 2,774 |
| Blocks of 20 ms that need one of HikariCP's 8 connections, which 12 readers of their writes hold | 101 to 119 | 8 | 51 to 86 |
| The same, with the log | 6 | 2, and readers threw | 4, and readers threw |
| Sums of 20 objects beside 200 blocks, with the log | 647 to 1,983 | 32 | 36 to 642 |
| Sums of 20 objects, of which blocks of 200 ms are always changing four | 2,329 | 85 | 99 |

- Giving a pool's item or permit back counts as leaving a lock, and wakes nobody. HikariCP passes a connection through its queue only when it has run out, so its first hand-overs still wake.
- A reader with no signal gives way once the block waits at a source from which that reader has taken. Giving way to any parked block was rejected: one that awaits a gateway's future would leave a told reader with the old value. Readers that never went through HikariCP's queue still cost it 1 s.
- Adding a signal walked all the thread's others, twice. They are in a map. A call still waits for the saves of the blocks that have signalled it, so those sums take 5 ms or more, against 0.3.
- The fourth row is `reader-starves-block`, which stays open. The log orders the reader after the write, and the block needs what it holds, so no value serves. The last row is the rule's price.

Also tried, and left: a body whose task takes a lock that the body wants later stalls for 2 s, and the task throws. Holding the task back
before its lock would stall each body that awaits a task's `synchronized` getter.
