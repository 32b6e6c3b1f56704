# The check on lost updates missed some shipped and delegated reads

- **Found** by a model acting as a tester of the core.
- **Showed:** a section read a counter through a hot getter, another node added one, and the section wrote its value plus one under the wrong lock. All 20 such updates were lost if the section held only a read lock.
- **Cause:** the holder reported a call's reads only to a caller with write locks.
- **Fix:** it reports them to any caller that holds a lock.
- **Test:** `ShippedReadsIT.anUpdateIsRefusedOnlyIfItsCallMissedAChange`.
- **Cost:** a longer answer for such callers.
