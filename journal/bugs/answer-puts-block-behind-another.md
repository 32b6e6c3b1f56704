# Two blocks that used one worker failed each other (fixed)

Found while fixing [pool-shows-half-block](pool-shows-half-block.md).

- **Showed:** blocks on different locks each queued two jobs for a common worker, and awaited the answers. They stalled for 2 s and threw. The last release did so if the answer came by a queue, and later code also if it came by a future.
- **Cause:** the worker had read both blocks' drafts, and passed that on with each answer. So each block could be saved only after the other.
- **Fix:** a thread that hears from a worker of its own section takes on none of what that worker has read for others, just as with an executor's result.
- **Test:** `QueuedWorkIT.anAnswerDoesNotPutOneBlockBehindAnotherThatUsesTheSameWorker`.
- **Cost:** none.
