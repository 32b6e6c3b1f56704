# A block kept every thread that it had started (fixed)

- **Found** by a model acting as a tester of the fix for `late-fork-saves-after-plain-exception`, which had caused it.
- **Showed:** a leader held its lock and ran 2,000 jobs of 500 KB in turn. It ran out of memory.
- **Cause:** `UnfinishedTasks` held its tasks strongly, and nothing tells it of a thread's end or of a rejected task.
- **Fix:** it holds them weakly. A task that has been collected cannot run.
- **Test:** `AtomicBodyTasksIT.aBlockKeepsNoThreadThatHasEnded`.
- **Cost:** a weak reference for each task under a shared lock. A rejected or cancelled task counts as unfinished until it is collected.
