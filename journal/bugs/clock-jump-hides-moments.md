# A clock that was once ahead hid later moments (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** `restore --at` refused a time that the archive had, and `verify` listed a stretch that ran backwards.
- **Cause:** the search ended at the first moment that was later than the time.
- **Fix:** `TimeSearch` goes on until two neighbours cover the time. A falling time begins a new stretch.
- **Test:** `ArchiveTest.momentsAreFoundAndListedAfterTheClockWasAhead`.
- **Cost:** none known.
