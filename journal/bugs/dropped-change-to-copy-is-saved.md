# A copy kept a change that the heap had dropped (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** Ten seats became eleven after a lost lease, or after a body of `atomically` threw.

**Cause.** The changed object stayed cached on the node, and the same request or the next one saved it.

**Fix.** A failed save drops the request's objects. Copies take part in
`atomically`: they are written before the body and at its end, and put back in place if it throws. See
[session-copies.md](../decisions/session-copies.md).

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
it holds the program's lock, so waiting on could deadlock, and refusing would stop every request that waits for a task. `aBlockSavesItsCopyThough…` shows that.
A request on the worker's node also saves a change that the worker's block has half made, even if the request only reads, and even if a body of `atomically` then throws.
A model acting as a tester found that, and `aRequestSavesNoHalf…` shows it.

**An attempt that was undone.** [The barrier](late-change-to-copy-is-lost.md#a-barrier-was-built-and-undone) told which copies a thread had changed, so they joined its batch on any thread, and a request that only read left them alone.
A block that its request waited for wrote under a spare lock, which the request took before its own next write. All three tests passed. But it rested on the barrier, which broke plain programs,
and went with it. It also refused a block after 5 s if the waiting request had changed the same copy. Without a barrier, nothing tells a block's change from the request's, so a refusal would stop every request that changes a copy and waits for a task.
Passing the request on with a queue's item was not tried: nothing marks the end of the work on an item.

**One fix is left to try, for a part:** a barrier that only notes the writes made under a shared lock. It has not been built. It needs the undone weaving of every field, array and library call again.
By reasoning, it would let a worker's block save its copy when the session is free, and let a request that only reads leave a half-changed copy alone.
It would not help a block whose request holds the session and has changed the same copy: the block can neither wait nor write. And it would again take a write to the node's own object, which a cart has copied, for a change to the cart.
