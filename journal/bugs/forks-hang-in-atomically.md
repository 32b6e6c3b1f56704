# A task hung on a lock that its atomic body was keeping (fixed)

- **Found** by a model acting as a tester, with programs of its own. 61f5d626 has it too.
- **Showed:** inside `heap.atomically`, a parallel stream never ended if its parts called one synchronized getter or added to one atomic. Nor did a task that the body joined.
- **Cause:** a body keeps each write lock that it leaves. The task queued for it, and the body waited for the task.
- **Fix:** a stream now runs on the body's thread: see `forks-escape-atomically`. Any other task throws, with the cause and the remedy, once the body has slept with that lock for 5 s (`BodyLocks`).
- **Not chosen:** letting go of a lock under which the body only read. The body's writes may rest on that read.
- **Tests:** `AtomicBodyTasksIT.aStreamsPartsMayUseOneLock` and `aTaskThatWouldWaitForEverForALockThatItsBodyKeepsThrows`.
- **Cost:** the task also throws if the body sleeps that long for something else. A body that polls for the task, or waits with a time limit, is not told from one at work.
