# A task saved after its block had said that nothing is saved (fixed, but for queues and coroutines)

- **Found** by a model that was trying to break the fix of `plain-exception-hides-saved-part`.
- **Showed:** one fork of a parallel stream failed while another was still at work. The stream threw at once, a plain exception left the block, and the other fork then saved its debit. A program that repeated the block debited twice.
- **Cause:** the class was chosen by what was saved as the block ended.
- **Fix:** a block keeps its `UnfinishedTasks`, and while there is one the class says to look first. A task with a future leaves that set before its outcome can be seen, so a block that has joined all its tasks still gets the plain class.
- **Not chosen:** failing the tasks of a failed block. That would also stop a worker which the block had started for good, or a task that undoes the block's outside effects.
- **Tests:** `RethrownRefusalsIT.aTaskThatIsStillRunningCountsToo` and `aTaskThatHasEndedAndOnlyReadDoesNot`.
- **Cost:** an entry for each task under a shared lock. A block is told to look even if its unfinished task never saves, as a library's timer or a cancelled future does not.
- **Still open:** an item that the block has put in a queue, and a coroutine. `soDoesAnItemInAQueue` is expected to fail.

No fix is left to try for a queue. Nothing marks the end of the work on an item, so it would count for ever, and every block that writes to an asynchronous logger would lose the plain class.
A coroutine's steps could be counted, but a suspended one has no step pending, so that needs a hook on Kotlin's `Job`. It has not been built.
