# A `recover` that was cut short could not be repeated (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** killed after the first of three stripes, it then refused the directories as two heaps.
- **Cause:** each stripe got the new id in turn, and nothing noted the old one.
- **Fix:** a file `recovering` lists the heap's ids until all stripes have the last. Within a stripe, the identity first says that the log is incomplete, so no server uses a half-done directory.
- **Test:** `ServerDisksTest.aRecoveryThatFailsHalfWayCanBeRepeated`.
