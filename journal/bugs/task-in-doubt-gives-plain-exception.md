# A block said that nothing was saved, though its task's batch was in doubt (fixed)

- **Found** by the record of the promises, with seed 48030, at 2fc32166. It was a gap in the fix of `plain-exception-hides-saved-part`.
- **Showed:** a block awaits a task, which ends in `OutcomeUnknownException` in an outage. The block goes on, and gets a plain `HeapUnavailableException`. The task's batch is saved when the stripe returns, so a program that repeats the block debits twice.
- **Cause:** a task marked its parents only when its batch was known to be saved.
- **Fix:** it also marks them when it fails with an unknown outcome, of a release or of a call, and when its release fails because the node has left the heap.
- **Test:** `TaskInDoubtScenariosTest`. The call and the node that has left have no test of their own.
- **Cost:** such a block is told to look first, even if the batch is never saved.
