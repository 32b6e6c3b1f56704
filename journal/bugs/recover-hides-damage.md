# `recover` did not say that it had dropped saved changes (fixed)

- **Found** by a model acting as a tester of the operator's tools, from reading.
- **Showed:** with a damaged block early in the survivor's log, it erased the rest, and spoke only of what the other servers might have saved.
- **Cause:** the report left out what later blocks and `identity` say was saved.
- **Fix:** it says that the log was damaged, and how many more bytes had been saved. It still goes ahead, since such a disk may be the best that is left.
- **Test:** `LoneServerTest.damageWithinTheLogStopsTheServerUntilAnOperatorAcceptsTheLoss`.
- **Cost:** none.
