# A concatenated parallel stream miscounted in an atomic body (fixed)

- **Found** by a model acting as a tester of the fix for `forks-escape-atomically`, which had caused it.
- **Showed:** `Stream.concat(rows.parallelStream().skip(10), more)` was made before a body and counted in it: 81 for 91.
- **Cause:** `isParallel` answered by the calling thread's state, so a pipeline that was prepared as parallel later heard that it was not, and skipped twice.
- **Fix:** the flag is cleared once, as a terminal operation begins in a body. That is all that `sequential()` does.
- **Test:** `AtomicBodyTasksIT.aStreamThatWasPreparedOutsideABodyGivesTheSameInside`.
- **Cost:** none. A `sorted` or the like that is reached only through `concat` or an iterator may still fork, and those parts are tasks.
