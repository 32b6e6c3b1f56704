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

**Left.** A thread that the request did not start, such as a queue's worker (`aBlockOnAQueuesWorker…`). And a task that cannot get the session within 250 ms:
it holds the program's lock, so waiting on could deadlock, and refusing would stop every request that waits for a task. Passing the request on with a queue's item
is left to try. Nothing marks the end of the work on an item, so a worker's later failure could drop a stranger's change.
