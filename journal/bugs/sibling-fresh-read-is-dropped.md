# A task's right write was refused once its sibling had read over 16 values (fixed)

- **Found** by a model acting as a tester. It came with the cap on the reads that tasks pass on, and the last release does not have it.
- **Showed:** under an unshared lock, a thread reads `sold`, and another node then changes it. One task reads `sold` afresh, and then 20 other values. A second task waits for the first, and writes its result plus one.
  It got `BatchRefusedException`, though its value was fresh. With 3 other values the write was saved.
- **Cause:** `Reader.takeUp` copies only a sibling's last 16 reads. With no note of the fresh read, the task answered for the lock holder's stale one.
- **Fix:** a reader lists the places where it has seen another value than its lenders, and those notes pass whatever the cap. They only replace an older note, and never the waiter's own read.
- **Not chosen:** letting a task that has dropped notes stop answering for the holder's reads. That would let lost updates through.
- **Tests:** `NeedlessRefusalsIT.soItMayIfTheSiblingHasReadMuchElse`, and two in `ReaderTest`.
- **Cost:** a task's read under a lent lock looks at its lenders' notes. The list holds 1,024 places, so a task that finds more changed values than that can still cause this refusal.
