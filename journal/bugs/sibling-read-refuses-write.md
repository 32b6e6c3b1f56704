# A task was refused over another task's read (fixed)

- **Found** by a model acting as a tester of other fixes.
- **Showed:** a worker added to a shared table under its lock, beside a thread that only asked for its size. On two nodes the worker was refused. 61f5d626 runs this program.
- **Cause:** the fix of `task-under-unshared-lock` gave all the tasks one table of what was seen.
- **Fix:** each has a `Reader` of its own. A read passes only where its result can: to a task at the hand-over, and back at a future, a latch or a queue. The end of a thread, a fork or a pool has no hook, so the lender looks for it.
- **Not chosen:** undoing that fix, which loses half of the updates in its case. Or passing reads on as a task ends, which refuses a pool that runs readers and writers in turn.
- **Limits:** a thread that has waited for a reader is refused as if it had made the read itself, since it may be using the result. So is one whose reading thread, fork or pool has merely ended.
  A read that comes back through a flag or a semaphore is no longer checked, as in 61f5d626.
- **Tests:** `LentLocksIT.aReadOfATaskThatNobodyHasWaitedForRefusesNothing` and `aReadCountsHoweverItWasWaitedFor`.
- **Cost:** a waiter copies the notes of its task. Once any unshared lock has been lent, each look at a future costs a thread-local look-up.
