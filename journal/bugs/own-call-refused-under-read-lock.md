# Under a read lock, a thread was refused over its own delegated call's change (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** holding only a read lock, a thread read a field, changed it through a `@Delegated` method, and wrote it again. That was refused 200 times of 200.
- **Cause:** the holder listed a call's writes in its answer only if the caller had write locks.
- **Fix:** a call says whether its caller holds a lock of any kind, and the holder goes by that.
- **Test:** `CallersContextIT.underAReadLockOrAnUnsharedOneItsChangeIsTheCallersOwn`.
- **Cost:** a longer answer for such callers.
