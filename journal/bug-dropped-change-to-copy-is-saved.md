# A copy kept a change that the heap had dropped (partly fixed)

**How it showed.** Ten seats became eleven after a lost lease, or after a body of `atomically` threw.

**Cause.** The changed object stayed cached on the node, and the same request or the next one saved it.

**Fix.** A failed save drops the request's objects. Copies take part in
`atomically`: they are written before the body and at its end, and put back in place if it throws. See
[session-copies.md](session-copies.md).

**Test.** `CopiesIT.aLostLease…`, `aBodyOfAtomicallyThatThrows…` and `aBodyOfAtomicallySaves…`.

**Cost.** A look at the request's copies before and after each `atomically`.

**Releases.** A `synchronized` block saved its shared writes without the copy's, which a later failure then dropped. Now each release that
publishes first has `ReleasedCopies` write the request's changed copies. An outdated copy refuses the batch, and a release that throws drops the copies.
A release may come while an object is half built. So this write copies new parts where it could share them, skips what cannot be packed, and is
done again at the request's save. Tests: `aSynchronizedBlockSaves…`, `aBlockThatChangesAnOutdatedCopy…`, `aCopyMayBeHalfBuilt…`.
It costs a look at the copies for each batch, and a second packing of those that changed.

**Tasks.** `Errands` passes the request on with each task and thread that it starts, so their releases do the same. Restoring copies after
a task's `atomically` could undo another thread's change in silence, so `TaskCopies` refuses instead. Tests: `aBlockInARequestsTask…`, `…ThatThrowsInATask…`.
A request that has changed a copy and then waits for a task that writes is held up once, for 250 ms.

**Any other thread.** A queue's worker has no tie to a request. But [the barrier](bug-late-change-to-copy-is-lost.md#the-barrier) tells which copies a thread has changed in a block, and `CopySave` has those join its batch.
A body of `atomically` that throws there drops them, and says so. Tests: `aBlockOnAQueuesWorker…` and `KeptCopiesIT.aWorkers…`.

**A request that waits for the block.** It has the session's lock, so the block could not write the copy. Refusing would have stopped every such request. Now the block borrows the lock after 250 ms:
it writes under a spare one, while the request can neither use its copies nor leave the session. The request takes that spare lock before it next writes a copy, or the heap would refuse it for overwriting a change unseen.
If the request has itself changed that copy and has unsaved writes, no batch can hold the copy without splitting one of the two. That block is refused after 5 s, as is one whose session stays on another node.
Tests: `aBlockSavesItsCopyThough…` and `aBlockIsRefusedIf…`.

**Left.** The writes that the barrier does not hear of. And a copy that a request changes, or sets, while another thread of its node is in a block that has changed it: the request's save takes the half-done change along.
`aRequestThatChangesACopySavesNoHalf…` shows it. A request that only reads leaves the copy to the block. Waiting for the block or refusing the request was not tried: the block may be waiting for the request's lock, and the two often share a copy rightly.
