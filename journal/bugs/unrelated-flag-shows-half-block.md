# A reader saw half of a slow block that had set a flag

Fixed. Found by a model acting as a tester of client programs. It came with the fix for [handover-inside-lock](handover-inside-lock.md), and was never released.

- **Showed:** `heap.atomically` debited 30, closed a connection of its own, called a slow gateway and threw. A thread that shared only a counter of ids with it read a total of 70, which was never saved.
- **Cause:** a reader that had waited 1 s became the block's task if the block had set any boolean or completed any future. One that passed a semaphore or a condition after the block became its task at once.
- **Fix:** that rule is deleted, and conditions and limiters only make a reader wait. A semaphore is a limiter unless it began with no permits, has none, and is released by a thread that has not acquired it. The first of those was added when a second model showed half a block through a bulkhead, whose permit another thread gives back (`bulkhead-shows-half-block`). No thread that may have met a block by chance sees its drafts.
- **Not taken:** asking whether the reader had read that very flag. A node's `dirty` flag passes that test, and its readers would still see half a block.
- **Cost:** a block that signals by a flag or a condition and then waits for the reader shows it the saved value, after 1 s. The last release showed that value at once. A latch still shows the draft, and so does a semaphore that is no limiter: the tester found that a worker needs that.
- **Test:** `OrderingsIT.aRequestThatMeetsASlowBlockSeesNoHalfAndIsSaved`.
