# In a rolling deploy, a snapshot that read a new field started again without end (fixed)

- **Found** by an independent, model-run test of the services. A report over 100,000 bookings started over 60 times in 45 s.
- **Cause:** a snapshot is shown unshared first objects, and stores them as it ends. It started again if another thread had stored any of them first, in case it had returned its own.
- **Fix:** it looks whether it has. `UnsavedObjects` searches its result, what its body captures, and the statics of the body's class. Only a find starts it again, and the fifth throws.
- **Not seen:** a body that leaves such an object only in another class's static or in a thread-local. It keeps an object that its field does not have. Starting again for that would fail every long report in a deploy.
- **Cost:** that search, after a lost race.
- **Test:** `AddedFieldsIT.aPassedSnapshotStartsAgainOnlyIfItLetsTheObjectOut_andFiveTimesAtMost`.
