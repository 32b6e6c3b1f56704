# A task's right write is refused once its sibling has read over 16 values (open)

- **Found** by a model acting as a tester. It came with the cap on the reads that tasks pass on, and the last release does not have it.
- **Shows:** under an unshared lock, a thread reads `sold`, and another node then changes it. One task reads `sold` afresh, and then 20 other values. A second task waits for the first, and writes its result plus one.
  It gets `BatchRefusedException`, though its value is fresh. With 3 other values the write is saved. Nothing is lost.
- **Cause:** `Reader.takeUp` copies only a sibling's last 16 reads. With no note of the fresh read, the task answers for the lock holder's stale one.
- **Test:** `NeedlessRefusalsIT.soItMayIfTheSiblingHasReadMuchElse` is expected to fail.
- **Left to try:** a task that has dropped notes could stop answering for the holder's reads. That would let some lost updates through. No fix has been built.
