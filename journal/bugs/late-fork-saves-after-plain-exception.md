# A task saved after its block had said that nothing is saved

- **Found** by a model that was trying to break the fix of `plain-exception-hides-saved-part`.
- **Showed:** one fork of a parallel stream failed while another was still at work. The stream threw at once, a plain exception left the block, and the other fork then saved its debit. A program that repeated the block debited twice.
- **Cause:** the class was chosen by what was saved as the block ended.
- **Fix:** a block keeps its `UnfinishedTasks`, and while there is one the class says to look first. A task with a future leaves that set before its outcome can be seen, so a block that has joined all its tasks still gets the plain class.
- **Not chosen:** failing the tasks of a failed block. That would also stop a worker which the block had started for good, or a task that undoes the block's outside effects.
- **Tests:** `RethrownRefusalsIT.aTaskThatIsStillRunningCountsToo` and `aTaskThatHasEndedAndOnlyReadDoesNot`.
- **Cost:** an entry for each task under a shared lock. A block is told to look even if its unfinished task never saves, as a library's timer or a cancelled future does not.
- **Left open at first:** an item that the block has put in a queue, and a coroutine.

The rest of `late-fork-saves-after-plain-exception` is fixed at a price that was first judged too high. Nothing marks the end of the work on an item, so it counts for the rest of the block, as does a `notify`
or a condition's signal. A block that writes to an asynchronous logger's JDK queue therefore loses the plain class. Looking first is always safe, and a double debit is not.

A suspended coroutine has no step pending, so the agent counts it from the constructor of `AbstractCoroutine` to its completion. The case `coroutine-misses-writes` shows both ends.
