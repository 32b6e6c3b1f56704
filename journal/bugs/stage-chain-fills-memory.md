# Under an unshared lock, a chain of stages ran out of memory (fixed)

- **Found** by a model acting as a tester of the fix for `sibling-read-refuses-write`, which had caused it.
- **Showed:** a synchronized method chained 10,000 stages, each of which read one object. The node ran out of memory.
- **Cause:** each stage copied the notes of the one before, and so of all before. Tasks that met at a latch or a queue did the same.
- **Fix:** a task copies at most 16 notes in all from threads that are not its own tasks, latest first. The 10,000 stages take 1 s.
- **Tests:** `ReaderTest`, and `LentLocksIT.aReadCountsHoweverItWasWaitedFor`.
- **Cost:** a write is not checked against a sibling's reads past those 16.
