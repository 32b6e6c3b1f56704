# Only a block and its tasks see its unsaved writes

This ends `pool-shows-half-block`, `told-call-shows-two-moments` and `handover-inside-lock`.

## The problem

A block debits, signals a thread, perhaps waits for it, and then credits. That thread reads the account. Java demands the debit, and OneHeap
promises that no read shows part of a batch. If the block waits for the reader, no value serves both. A worker and an auditor make the same calls.

The node used to guess which it was. It looked at the block's stack, counted its sleeps, showed the drafts after 20 ms on a lock or 2 s in all,
and asked whether a library's class was named `…Pool` or `…Bag`. Each guess had its bug: [half a block](bug-pool-shows-half-block.md),
[two moments](bug-told-call-shows-two-moments.md) and [the old value](bug-handover-inside-lock.md).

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
