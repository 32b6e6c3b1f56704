# A task's read hid its holder's lost update (fixed)

- **Found** by a model acting as a tester of other fixes.
- **Showed:** two sales were confirmed and one counted, when a thread that the service had started read the counter between the service's read and write.
- **Cause:** the holder and its tasks had one table of what was seen, and a later read replaced an earlier one.
- **Fix:** a table for each, as in `sibling-read-refuses-write`. A task's read never replaces the waiter's own, only the note of what the waiter wrote or was told by another task.
- **Tests:** `LentLocksIT.oneThreadsReadExcusesNoOthersWrite` and `aTaskMayReadAgainWhatTheHolderHasWritten`.
- **Cost:** a holder that has read a place, and then writes from a task's fresher read, is refused if another node came between the two. The heap sees the same calls in both programs.
