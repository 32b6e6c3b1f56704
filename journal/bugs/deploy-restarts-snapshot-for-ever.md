# In a rolling deploy, a snapshot that read a new field started again without end (fixed)

- **Found** by an independent, model-run test of the services. A report over 100,000 bookings started over 60 times in 45 s.
- **Cause:** a snapshot is shown unshared first objects, and stores them as it ends. It started again if another thread had stored any of them first, in case it had returned its own.
- **Fix:** it looks whether it has. `UnsavedObjects` searches its result, what its body captures, and the statics of the body's class. Only a find starts it again, and the fifth throws.
- **Then:** that missed another class's static and a thread-local. The search now starts at the thread's locals and all statics of the named packages too. It looks only for the objects that this run has lost, so other threads' unsaved work starts nothing again.
- **Not seen:** an object that only a library's static, or another thread's variable, leads to. Starting again for any lost race would fail every long report in a deploy.
- **Cost:** that search, after a lost race. It may visit most of the program's unshared objects.
- **Tests:** `AddedFieldsIT.aPassedSnapshotStartsAgainOnlyIfItLetsTheObjectOut_andFiveTimesAtMost` and the two after it. The last is expected to fail.
