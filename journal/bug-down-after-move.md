# `down` reported success while the servers ran (fixed)

- **Showed:** after `mv heap heap.old`, `down --dir heap.old` exited 0 and stopped nothing.
- **Cause:** a pid file counts only at its own path, so that a copy claims no process, and no match was taken for stopped.
- **Fix:** `down` and `recover` also try each directory's lock, and fail if one is held. That covers a lost pid file too.
- **Test:** `ServerDisksTest.aServerThatNoPidFileNamesIsNotTakenForStopped`.
