# The check on lost updates missed some shipped and delegated reads

- **Found** by a model acting as a tester of the core.
- **Showed:** a section read a counter through a hot getter, another node added one, and the section wrote its value plus one under the wrong lock. All 20 such updates were lost if the section held only a read lock, or if a task made the write. So were those whose read and write ran in two tasks of one section.
- **Cause:** the holder reported a call's reads only to a caller with write locks. And a task's write was judged against its section's own reads alone.
- **Fix:** it reports them to any caller that holds a lock. A task also answers for what its section's calls and other tasks have read.
- **Tests:** `ShippedReadsIT.anUpdateIsRefusedOnlyIfItsCallMissedAChange`, `UnseenChangeIT.aTasksReadCountsAsALaterTasks`.
- **Cost:** a longer answer for such callers, and a look into each sibling's list for each object that a task writes.
