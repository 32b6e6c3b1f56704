# `down` reported success while the servers ran (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** after `mv heap heap.old`, `down --dir heap.old` exited 0 and stopped nothing.
- **Cause:** a pid file counts only at its own path, so that a copy claims no process, and no match was taken for stopped.
- **Fix:** `down` and `recover` also try each directory's lock, and fail if one is held. That covers a lost pid file too.
- **Test:** `ServerDisksTest.aServerThatNoPidFileNamesIsNotTakenForStopped`.
