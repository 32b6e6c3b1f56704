# A snapshot showed half of a block that had used the same semaphore or pool

Fixed. Found by a model acting as a tester of client programs. A limiter that is written with `notify` is [another bug](pool-shows-half-block.md).

- **Showed:** a transfer passed a node's semaphore or queue of connections between its debit and its credit. An audit passed it too, and 85% of its calls and snapshots gave a total that was never saved.
- **Cause:** whoever took the permit or the connection next became the transfer's task, and read its drafts.
- **Fix:** a semaphore that is a limiter [makes no task](unrelated-flag-shows-half-block.md). Nor does a queue that is a pool: the thread that puts an item in has taken that very item out of it, or a library's class named `…Pool` or `…Bag` fills it. The taker then waits until what it reads is saved.
- **Wrong guess:** any library. A second model showed that a job which Guava, Reactor or Spring Integration put in such a queue then read the old value (`library-put-reads-old-value`). `QueuedWorkIT.aJobThatALibraryPassesOnSeesTheBlocksWrites` shows that.
- **Not taken:** no task for any queue. A block that queues work and awaits the result is right today, and would get an old value.
- **Cost:** each take from an unshared queue or semaphore goes into a small table of the thread's. Under a shared lock, a put in a `SynchronousQueue`, a `LinkedTransferQueue` or a `DelayQueue` looks at the stack.
  A worker that puts its own job back, and awaits it inside a block, no longer shows it the drafts.
- **Wrong guess:** that any put after a take gives something back. The tester showed a worker's follow-up job reading an old value, and `QueuedWorkIT` now has that.
- **Test:** `OrderingsIT.aRequestThatMeetsASlowBlockSeesNoHalfAndIsSaved`.
